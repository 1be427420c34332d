# trailing-copies: Late copies with an unchanged hop limit, on thin lanes or beside another fault

State: fixed.

The project's own mixes found it, once the emulator could make such copies: add a `[[tap]]` with `doubled = true` and `most_copy_gap_ms` of 3, 10 or 50.
Rows had double counts, a copy in a lost twin's place, untrue reasons, and past 20 ms up to half their packets falsely lost.

**Cause.** A tap's habit was learned only for copies within 20 ms, only at the first stage, and from one direction. Later copies were judged
one by one from their arrivals, which fails where the next stage doubles too, and where a twin's frames mingle with them.
Such a tap also left no lone packet to show the usual delays.

**Fix.** `twins/trailing.cpp` learns the habit for each probe at any stage, up to 250 ms, from both directions. With few flows, other stages must show
that the frames are no run. A thin lane borrows the probe's other lanes, by the hop samples in its headers, and with only a hint the repeats are unknown.
The habit then counts frames, and a twin whose first frame is in doubt gets a range of times and no delay. A repeat that may be a copy no longer proves its sibling lost.
It costs a look at 32 records of each stage in a second that has irregular packets, and 512 more for a probe that seems to repeat.

**Wrong guesses.**

- *Both directions must show it.* With a few flows, a probe often has only one.
- *The commonest number of frames is the habit.* Two carriers make four of most inbound packets.
- *Other gaps at the next stage show this tap's work.* The other tap may be the one that doubles, so the numbers of frames must agree too.
- *A lap belongs to the latest twin without one.* The earlier twin's turn then lapses.

**Left.** Of 600 mixes of three faults with such a tap added, 138 had a wrong row, and 5 have. One has 2.5 samples a second at the whole site,
two have two carriers, one names a healthy tap, and one has a duplicate too many: [K27](K27.md) and [K16](../K16.md).

**Tests.** `TrailingTaps.*`, `Trailing.*`, and in `tests/system/mended_mixes`: `copies-trail-on-thin-lanes`, `late-copies-*`, `laps-of-close-twins`, `runs-behind-a-doubled-edge`.

**End.** The probe now learns the habit from all its frames, which mends thin lanes (`k16-false-loss-of-a-beat-at-a-thin-trailing-edge`). Of 400 fresh mixes of this kind, 6 were wrong and 5 are: see [repeats](../../repeats.md).

After [copies or resends](../../copies-or-resends.md), 300 fresh mixes with identical packets, over half of them with such a tap, had no wrong count. Two had one before.
