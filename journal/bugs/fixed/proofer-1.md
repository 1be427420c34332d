# proofer-1: With many groups under the default sampling, loss is hidden or on the wrong carrier

State: fixed.

Found by a model tester. Blue showed 78 of its 138 drops, and after a move Red had 17 false ones. It came with [the receivers' ways](../../receivers-ways.md), and 0.7.0 does not have it.

**Cause.** Signs by source take turns in a small batch. A tap whose turn was not in the window was taken not to want the group.

**Fix.** None of its own. The script and its control hold since the fix of [proofer-2](proofer-2.md), which reads such a tap by its signs for the whole group.

**Test.** The find's own script.
