# sawyer-11: a mirror's routed copies put a hub's outage on a leg

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. The whole of a hub's outage is billed to a sound carrier. It is [B18](../B18.md) in a variation, and no regression.
- **Promise:** P1. One ordinary fault.
- **Shows:** on named circuits, the mirror at a hub's way in shows each packet twice, the second time with a lower hop limit. From 7 s the hub drops all. All 555 drops are lost on a leg, and none in the transit, though the way in's circuit leads only back to the source.
- **Cause:** not traced in full. `may_end_with_a_taps_copy` (src/match/legs/steps.cpp) needs packets in the window that left by another tap, and an outage leaves none. It does not ask whether the tap's circuit leads on.

**Test.** `tests/finds/hubs/routed_copies_of_a_mirror.py`.

**Fix.** By [a gate](../../unicast-gates.md), a leg loses nothing by an exit that leads only back. The drops are unknown in the transit, and `wan` has them.
