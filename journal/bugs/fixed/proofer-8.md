# proofer-8: A source site's own outage of a group is unknown while the receiver's edge probe is off

State: fixed.

Found by a model tester. Of 357 drops, `egress` has 58 as lost and 299 as `not_capturing`. It came with [the receivers' ways](../../receivers-ways.md), and 0.7.0 does not have it.

**Cause.** A leave now excuses `egress` too ([hubs-3](hubs-3.md)), so a receiver's absent probe, which may have seen one, does as well.

**Fix.** A leave can stop the source's router only by passing a hand-off. So an absent edge no longer excuses `egress`.

**Test.** The find's own script.

**Left.** While a hand-off of the receiver is absent, such an outage is still unknown. The source's own hand-off would see the prune, but records none.
