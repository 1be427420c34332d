# sawyer-13: while a receiver's mirror is dead, a group that it joined there is lost on the carrier that it never took

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to high. False loss for as long as the mirror is dead. It is [thatcher-20](thatcher-20.md) with a silent tap, and no regression. A cluster does the same.
- **Promise:** P1, P49. One ordinary fault.
- **Shows:** on named circuits, b takes a group by Red and c takes it by Blue. b's tap on Red is silent from before the join, while its probe runs. 811 of c's copies are lost in b's `wan` by Blue, though b's edge sees every packet arrive. No row names the silent tap.
- **Cause:** `absent_among` (src/match/ways/signs.cpp) counts only a probe with no batch. One whose tap is silent lists no sign either, so `GroupWays::takers_among` owes the group to all.

**Test.** `tests/finds/multicast/join_at_a_dead_mirror.py`.

**Fix.** By [the rule of owed copies](../../owed-copies.md), a copy that leads to no hand-off with a sign of its sender is a repeat, for the blind probe's reason.
