# sieve-3: A tap with bursts of over 3 s never learns its habit

State: fixed.

A model tester found it. With traffic that runs 4 s and rests 1 s, 158 of 186 losses were found. 0.7.0 found all.

**Cause.** The fix for [capture-3](capture-3.md) starts its minute again after each run of over 3 s.

**Fix.** `take_rests` in `match/fate/loss/pauses.cpp`. The lane's own records show that it rested just when the tap was silent. Only the packets that were due in such a silence are then unknown, going by the delays of 100 matches or more.

**Test.** `tests/system/test_resting_taps.py`. With a near tap that is busy with other traffic, half of the loss was hidden, which the find had not shown.

**Not chosen.** Letting the probe learn the habit again would have brought back the false loss of a mirror that goes dark every few seconds.

**Left.** The probe still says `tap_silent` in each rest, since it cannot tell one from a dark mirror. A thin lane's loss before a rest stays unknown.
