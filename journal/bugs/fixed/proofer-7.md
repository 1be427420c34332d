# proofer-7: A join on a link that went down turns a later leave into loss

State: fixed.

Found by a model tester. All 417 packets after the leave were lost. It came with [the receivers' ways](../../receivers-ways.md), and 0.7.0 does not have it.

**Cause.** The router could not prune on the dead link, so its join there stood for 210 s and overrode its prune on the other.

**Fix.** A join is in doubt once another hand-off has joined later and brought the group alone. After a leave, the packets are then `inconclusive`.

**Test.** The find's own script.

**Cost.** 0.7.0 gives the reason `left_group`. If the old join does stand, its outage is unknown from the prune until the router repeats the join.
