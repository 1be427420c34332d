# reread-5: `verify` rejected true sums over a written-off hole

State: fixed.

A model tester found it, in the fix of [readers-4](readers-4.md).

**Cause.** Any entry in `unavailable` made the source one that may hide seconds. But written-off seconds are in no source, and in none of the cluster's sums.

**Fix.** Such an entry no longer counts against the source, and `verify` prints it beside the result.

**Test.** `test_a_sum_over_a_hole_verifies_and_names_it`.
