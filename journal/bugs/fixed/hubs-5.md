# hubs-5: On a shared Ethernet service, another site's join ends this site's leave

State: fixed.

Found by a model tester. 3,583 of 3,791 packets were lost.

**Cause.** As in [hubs-4](hubs-4.md).

**Fix.** The same.

**Test.** `test_a_routers_join_does_not_end_the_hosts_leave`.
