# hubs-9: A group that changes carrier is taken to have been left

State: fixed.

Found by a model tester. 3,997 dropped packets were `left_group`.

**Cause.** A prune at one hand-off undid the join at another.

**Fix.** Each hand-off speaks only for its own circuit.

**Test.** `test_a_prune_elsewhere_does_not_undo_a_join`.

**Cost.** The first second after the join is still `left_group`.
