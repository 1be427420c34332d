# proofer-8: A source site's own outage of a group is unknown while the receiver's edge probe is off

State: open.

Found by a model tester. Of 357 drops, `egress` has 58 as lost and 299 as `not_capturing`. It came with [the receivers' ways](../receivers-ways.md), and 0.7.0 does not have it.

**Cause.** A leave now excuses `egress` too ([hubs-3](hubs-3.md)), so a receiver's absent probe, which may have seen one, does as well.

**Fix.** None was tried. To ignore an absent edge would give false loss where only the edge can see the leave.

**Test.** The find's own script.
