# assayer-10: while one carrier's near tap is blind, the other's direct leg is timed to a hub that it does not pass

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. Delays outside their bound, with a blind tap beside some loss.
- **Promise:** P69, P182, P189.
- **Shows:** every packet goes over Red through a hub and directly over Blue, on named circuits. Red's second leg drops a tenth, and the source's tap on Red is silent for 6 s. Blue's leg takes 30 ms, and its rows say 10.02 ms within 12 µs. `wan` is right.
- **Cause:** `copies_apart` (src/match/legs/branches.cpp) needs two departures. With one departure and one arrival, the hub's sightings of Red's copy join Blue's journey, though no circuit leads from Blue to them.

**Test.** `tests/finds/hubs/direct_leg_beside_a_blind_near_tap.py`.

**Fix.** `trace_copies` tries every reading of the sightings that carriers, hop limits and times allow, and says only what the simplest agree on. See [the design](../../copies-at-hubs.md), and `tests/system/test_random_copies.py`.
