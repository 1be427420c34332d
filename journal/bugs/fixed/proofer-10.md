# proofer-10: After a probe's restart in an outage, loss is on the carrier that the receiver left

State: fixed.

Found by a model tester. All 297 of Blue's drops were on Red. It came with [the receivers' ways](../../receivers-ways.md), and 0.7.0 does not have it.

**Cause.** Where every hand-off that remembers the group had left it, those were still taken for the way.

**Fix.** If the receiver's edge had the group later than any hand-off remembers, it came by one that has no signs, and those are the way. All 297 are now on Blue.

**Test.** The find's own script.

**Cost.** Such seconds wait for the receiver's edge probes.

With no edge probe the packets are unknown, and the carrier that was left has no loss: `test_after_a_restart_with_no_edge_*`.
