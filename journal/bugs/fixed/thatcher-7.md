# thatcher-7: while one carrier's far tap is blind, its row delivers the other's queued copies

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. A delay lies 60 ms outside a bound of 12 µs, on the wrong carrier, and the healthy carrier has no rows. 0.7.0 does the same, and so does a cluster.
- **Promise:** P42, P58, P69. One ordinary fault, beside assayer-17's queue.
- **Shows:** every packet takes Red, in 10 ms, and Blue, in 40 ms after 30 ms in the source's router. The circuits are named. From 3 s after Red's far tap stops or falls silent, Red's `wan` has every packet as delivered in 70 ms, with no reason, and Blue has no rows. A warning says that the circuits are named wrongly.
- **Cause:** `Carriers::are_queued_copies` (src/match/fate/twins/carriers.cpp) needs each carrier to be seen to bring copies, which one whose far tap is blind cannot be. `split` then leaves the packet whole, in spite of the circuits.

**Fix.** A carrier whose far tap is blind need not be seen to bring copies.

**Tests.** `tests/system/test_copies_beside_blind_taps.py`, and `tests/finds/copies/queued_copies_at_a_blind_tap.py`.
