# proofer-2: With probes of two releases at a receiver, loss is on the carrier that it left

State: fixed.

Found by a model tester. All 90 of Blue's drops were on Red. It came with [the receivers' ways](../../receivers-ways.md), and was never released.

**Cause.** An older probe lists no signs by source, and was taken not to want the group.

**Fix.** A tap that lists none for the group is read by its signs for the whole group.

**Test.** Only the find's own script.
