# sums-11: `export --follow` exited if its receiver was down at the start

State: fixed.

A model tester found it, on real processes of 0.7.0. The receiver got 0 of 20 records.

**Cause.** The first connection was not retried.

**Fix.** It is retried like any other. A malformed address still fails at once.

**Test.** `test_a_follower_waits_for_a_receiver_that_starts_after_it`.
