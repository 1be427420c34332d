# sawyer-9: a join for a silent sender makes a hand-off owed all the site's other senders

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** high. Endless false loss with no fault and no reason, billed to a carrier. It is no regression, and a cluster does the same.
- **Promise:** P1, P49. Plain use.
- **Shows:** on named circuits, b has joined a group's main sender by name on Red, and a standby sender on Blue. The standby is silent, and c takes the group by Blue. Every packet reaches b by Red, and all 1,014 of c's copies are lost in b's `wan` by Blue. If Red carries no unicast they are `duplicates` instead. While the standby sends, the rows are right.
- **Cause:** as in [sawyer-7](sawyer-7.md), `GroupWays::receivers_choice` (src/match/ways/group_ways.cpp) rules a hand-off out for a sender only if the group has arrived there since. A hand-off that lists its senders, and not this one, stays due if nothing arrives there.

**Test.** `tests/finds/multicast/join_for_a_silent_sender.py`.

**Fix.** While another hand-off wants the sender, one whose only joins name other senders is ruled out.

**Rejected.** Ruling out every hand-off that lacks the sender would hide the outage of one that has the group with no joins.

**Regression, mended.** The fix first ruled out a hand-off that had just joined the sender again, while its prune still applied. That hid 29 of 453 drops in [gleaner-6](gleaner-6.md), whose script runs in CI.
