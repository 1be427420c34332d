# hubs-4: A hub's PIM join for its spoke ends the hub's own leave

State: fixed.

Found by a model tester. 2,881 of 3,790 packets were lost in `ingress`.

**Cause.** The signs of all the site's taps were pooled.

**Fix.** A leave that an edge saw is the hosts', and no join at a hand-off ends it.

**Test.** `test_a_routers_join_does_not_end_the_hosts_leave`.
