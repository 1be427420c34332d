# assayer-13: a hub copies unicast onto two carriers, and a dead one's leg delivers the other's copies

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** high. Hidden loss, false deliveries and false delays, after one ordinary fault. [hubs-11](hubs-11.md) had this layout for a group.
- **Promise:** P69, P178, P182, P190.
- **Shows:** a hub sends each packet on by both Red and Blue, on named circuits. Red drops all of 400. Its leg has 178 sent, all delivered at Blue's 30 ms, and no reason. No row has the loss, and a warning says to correct the circuits. With no fault, each leg counts only about half of its packets.
- **Cause:** `CopyTracer::run` (src/match/legs/copies.cpp) gives up if more copies go than came, and `copies_apart` parts only those that the source made. The hub's two exits then count as one visit, under whichever saw the packet first.

**Test.** `tests/finds/copies/hub_copies_onto_a_dead_carrier.py`.

**Fix.** `trace_copies` tries every reading of the sightings that carriers, hop limits and times allow, and says only what the simplest agree on. See [the design](../../copies-at-hubs.md), and `tests/system/test_random_copies.py`. No copy is now delivered or timed on the dead carrier.

`wan` never looks for a copy that a hub made, so it is judged like a step beside a blind end. That found only 100 of 400 drops until [outlets-8](outlets-8.md) was mended, and now finds all.
