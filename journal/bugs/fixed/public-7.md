# public-7: pings that were dropped on their way to a NAT were never lost

State: fixed.

Found by a model tester. All 23 dropped requests were `address_moved`.

**Cause.** That of [chaos-2](chaos-2.md), in the counts by host. The rule for polls had the same mistake.

**Fix.** Both rules read `far_volumes`.

**Cost.** None beyond that of chaos-2, whose limit applies too.

**Test.** `test_questions_that_are_dropped_before_a_nat_are_lost`.
