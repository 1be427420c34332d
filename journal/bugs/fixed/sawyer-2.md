# sawyer-2: while one circuit's far probe is off, the other circuit's outage of a group is in no row of its carrier (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. Real loss between two sound taps is hidden, and its carrier has no row that gives a reason.
- **Promise:** docs/routes.md: if one end of a busy circuit is blind, only that circuit's packets are unknown. Two ordinary faults.
- **Shows:** on named circuits, b takes one sender by Red and another by Blue, and c takes both by Blue. b's probe on Blue is off, and b has an edge. Red then drops all. From 5 s later, Red's `wan` has nothing sent, and the 506 packets are unknown in Blue's row. Red saw no prune, and the edge sees none of that sender. Before the fix of [thatcher-20](thatcher-20.md), 502 were lost on Red.
- **Cause:** `GroupWays::takers_among` (src/match/ways/group_ways.cpp) clears `took` if a probe is off and `came_by_a_forgotten_way`. That goes by the group, so the other sender's packets at the edge satisfy it. The group is then due only at the probe that is off, and Red's copy is left out as another receiver's.

**Test.** `tests/finds/multicast/outage_while_the_other_circuit_is_off.py`.

**Fix.** The edge's word no longer clears the hand-offs that report. It had mended none of 96 cases of a probe that is off.
