# gleaner-1: loss is hidden when a hub sends the same data as its spoke (P42, P47)

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

No NAT. In a 10 s outage of the first leg, 700 of 1,000 drops are `packets_rewritten` in `wan`, and all 1,000 on the leg.
With --scattered, `wan` has the 178 losses and the leg has none. Heartbeats with one payload do it too. The release finds all.
Cause: 8b1e5a20's mark leaves the core alone, so the hub's own samples match by core and port. `has_lookalikes` has no
controls in an outage, and `doubt_steps_off_the_lane` (dacda0c9) has no such check.

**Test.** `tests/finds/gleaner/gleaner-1.py`.
