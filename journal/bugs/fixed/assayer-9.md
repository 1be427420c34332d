# assayer-9: copies that reach a hub with different hop limits have their loss on the wrong leg

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** high. False loss on a leg, and no delay on any, where two carriers merely differ in their number of routers.
- **Promise:** P178, P182.
- **Shows:** every packet goes over Red and Blue through one hub, on named circuits. Blue's first leg has three more routers. With no fault, no step is timed, and Blue's transit and second leg have no `sent`. When that second leg drops 600 packets, all are lost on the first. With one more router they are unknown on every leg, Red's too. `wan` sends the reader to the legs in this layout.
- **Cause:** `CopyTracer::run` (src/match/legs/copies.cpp) takes a hub's sightings with the highest hop limit as coming, and all others as going. So both copies must arrive with the same hop limit.

**Test.** `tests/finds/copies/different_hop_limits_at_a_hub.py`.

**Fix.** `trace_copies` tries every reading of the sightings that carriers, hop limits and times allow, and says only what the simplest agree on. See [the design](../../copies-at-hubs.md), and `tests/system/test_random_copies.py`.
