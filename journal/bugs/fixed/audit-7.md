# audit-7: Three of five empty etcd members could fail to found a cluster

State: fixed.

Found by a model tester, and by a test that failed now and then. The first fix of [operator-16](operator-16.md) caused it: a member could drop its token after two others had counted on it and left.

**Fix.** A token now gives way only to an earlier one, and both ends count an exchange or neither does.

**Test.** `test_two_of_five_founders_may_come_late_together`, which failed 2 runs in 59 without it.
