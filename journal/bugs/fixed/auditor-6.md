# auditor-6: another carrier's maintenance window made a carrier's total `inconclusive`

State: fixed.

A model tester found it, on real processes. A path from Blue to Red was down only in Red's window. Every line of the report for all carriers was `met`, and Blue's total was not.

**Cause.** A report for one carrier dropped the others' windows, so the paths that it shares were judged with their loss.

**Fix.** Every report takes the same windows, and lists them.

**Test.** `test_reds_window_leaves_blues_total_met_on_a_path_that_they_share`.
