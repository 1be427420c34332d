# thatcher-20: while a receiver's probe is off, a group is lost on the carrier that it never took

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** high. 100% false loss with no reason, billed to a carrier, for as long as a probe is off or retired. 0.7.0 does the same, and so does a cluster.
- **Promise:** P1, P49. One ordinary fault.
- **Shows:** on named circuits, site b takes a group by Red and c takes it by Blue. From 3 s after b's probe on Red stops, each of c's copies is lost in b's `wan` by Blue: 664 in all. Site b's edge sees every packet arrive. With no edge, or no `circuit` names, they are unknown.
- **Cause:** a probe that is off shows no sign of the group, so no hand-off is known to take it, and `GroupWays::takers_among` (src/match/ways/group_ways.cpp) owes it to all. The named circuits keep Red's blindness from excusing Blue's copy. `Leaves::excuse` (src/match/fate/loss/left_group.cpp) asks for an `absentee` only if the group has stopped, and the edge shows that it goes on.

**Test.** `tests/finds/multicast/receivers_probe_is_off.py`.

**Fix.** If no reporting hand-off has taken the group, it is due at those whose probes are off.

**Failed attempt.** The first version put those before a circuit that leads to the receiver alone. With all its probes off, other receivers' copies were then counted (`random_ways.py --twist restart`, 1200056).

**Limit.** With no edge, a receiver that left the other carrier with no prune seen still has 3 s of loss there. That is a leave that no tap saw.
