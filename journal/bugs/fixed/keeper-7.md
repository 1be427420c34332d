# keeper-7: `export` left out a late probe's paths, said nothing and exited 0

State: fixed.

A model tester found it, after [empty-export](empty-export.md) had mended sums alone. It asked for final rows, and such an answer names nothing that is still to come.

**Fix.** It asks for all rows, and counts those that it leaves out. It fails if a period with an end still waits for some, or if `unavailable` names any, as `paths` does.

**Cost.** Provisional rows are fetched.

**Test.** `test_an_export_fails_if_some_of_its_period_waits_for_a_probe`.
