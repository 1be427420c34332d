# audit-6: A rebuild of etcd hung if one of two founders stopped just after the roll call

State: fixed.

Found by a model tester. The fix of [operator-16](operator-16.md) caused it. The other founder had started and answered no roll call, and the third member had the old cluster's id.

**Fix.** A member saves the agreed token, and starts with it until it has a log. [second-3](second-3.md) covers a kill just before that write.

**Test.** `test_a_founder_that_stops_before_etcd_has_started_goes_on_with_the_founding`.
