# outlets-8: While the source is blind, an outage of a later leg is found only in its last 2 s

State: fixed.

A model tester found it, and read the cause in the code.

- **Wrong answer: real loss is hidden, with an untrue reason. One ordinary fault.** P181, P47, P277.
- **Trigger:** north -Red- hub -Blue- ops. north's tap is dark, and Blue drops everything for 20 s. The flow crosses Blue before and after.
- **Expected:** "A step between healthy taps still has its loss, in flows that are later seen to get across it" (docs/routes.md).
- **Got:** 100 lost and 900 unknown, as `inconclusive` at the healthy ops-h. The incident is an outage of 2 s.
- **Repeats:** 2 of 2, and once with 5 s.
- **Cause:** `decide_without_wan` (src/match/legs/step_book.cpp:154) needs `goes_on` (src/match/legs/journey.cpp:395), which sees only a later crossing inside the window. The fallback at :163 blames the next tap.
- **Rule:** a flow that was crossing a step until it stopped has lost those packets. If they stay unknown, the reason is the blind source's, and the manual says that "later" means a loss wait.
- **Elsewhere:** the same test serves transits, and a blind destination.

**Fix.** On the last leg, a unicast packet is lost if the far taps have no trace of it, no tunnel, no outside traffic and no stranger, and do see the other direction. Otherwise the reason is now the blind source's.

**Test.** `tests/finds/hubs/later_leg_fails_while_the_source_is_blind.py`.

**Left.** Transits, earlier legs, and far taps with internet traffic still have unknown packets: `test_outlets_8_*` in `tests/known/test_open_ways.py`.
