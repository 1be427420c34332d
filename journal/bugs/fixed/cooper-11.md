# cooper-11: After a restore, packets that came by a hand-off which has since been removed are lost

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** false loss.
- **Promise:** P1, P32, P68. It takes a lane whose uplinks are down through an `apply`, and a restore from a backup before it.
- **Shows:** all 240 packets of a flow that lost nothing are final loss, with no reason. With no restore, all are delivered.
- **Cause:** that of cooper-10. `put_in_force` (src/cluster/recovery/floors.cpp) dates today's file back, so the spooled seconds are judged without the hand-off of their time.
  Their batches name a version that the backup has, and `readdressed_sites` (src/cluster/judging/judge.cpp) compares its prefixes and hubs, but not its probes.

**Fix.** That of [cooper-10](cooper-10.md).

**Test.** `tests/finds/restores/hand_off_was_removed_since.py`.
