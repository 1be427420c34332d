# sawyer-12: a sender that was pruned at a probe that is off is lost on a carrier that never took it

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss, billed to a carrier. It is [thatcher-12](thatcher-12.md) in a variation, and no regression. A cluster does the same.
- **Promise:** P1, P49, and docs/routes.md, by which such packets are due at the probe that is off, and unknown. One ordinary fault.
- **Shows:** b takes one sender by Red and another by Blue, and c takes both by Red. b's probe on Blue is off, and b then prunes the second sender there. All 693 of c's later copies are lost in b's `wan` by Red. With the probe running they are `inconclusive`.
- **Cause:** not traced in full. The source no longer sends a copy by Blue, so none lies on the way that is due, and `GroupWays::way` (src/match/ways/group_ways.cpp) falls back on every copy. The named circuits keep Blue's blindness from excusing Red's.

**Test.** `tests/finds/multicast/prune_at_a_stopped_probe.py`.

**Fix.** By [the rule of owed copies](../../owed-copies.md), a copy that leads to no hand-off with a sign of its sender is a repeat, for the blind probe's reason.
