# audit-5: With five etcd members, two that started late and together hung

State: fixed.

Found by a model tester. The first fix of [operator-16](operator-16.md) caused it: a member that takes its ids from a running cluster asks every other for its version with no time limit, and both listened without serving.

**Fix.** A late founder starts with the cluster's token. **Test.** `test_two_of_five_founders_may_come_late_together`.
