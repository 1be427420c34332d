# assayer-3: copies through two hubs give a leg the whole path's delay, unless the circuits are named

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** high. Delays outside their bound in every row, with no fault.
- **Promise:** P69, P176, P182.
- **Shows:** every packet goes over Red through h and over Blue through g. The carriers are named, and both hubs are in `via`. Blue's first leg takes 30 ms, and its rows say 40.1 ms within 12 µs. Its second leg and h's transit have no delay, and h's `packets` are short. If the first leg takes 280 ms, g's transit and Blue's second leg have no rows.
- **Cause:** `strands_of` (src/match/circuits.cpp) parts copies only by circuits. Otherwise they are traced together, by `trace_copies` (src/match/legs/copies.cpp) or as one journey, with both hubs' sightings in one order. Which of the two goes wrong was not traced.

**Test.** `tests/finds/copies/leg_delay_through_two_hubs.py`.

**Fix.** `trace_copies` tries every reading of the sightings that carriers, hop limits and times allow, and says only what the simplest agree on. See [the design](../../copies-at-hubs.md), and `tests/system/test_random_copies.py`.
