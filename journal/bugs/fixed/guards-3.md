# guards-3: A change of tree counts as a leave

State: fixed.

Found by a model tester. 400 dropped packets were `left_group`.

**Cause.** A prune from the shared tree was read as any other.

**Fix.** It does not undo a join that named the source.

**Test.** `test_a_prune_elsewhere_does_not_undo_a_join`.
