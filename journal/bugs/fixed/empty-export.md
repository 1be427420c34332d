# empty-export: `export` of sums over a replay wrote no row, and said nothing

State: fixed.

A lead of a model tester. A sum stays provisional if no probe ran in some of its seconds, and only final rows are exported.

**Fix.** It counts the sums that it leaves out, and warns. The cost is that they are fetched.

**Test.** `test_an_export_says_that_it_left_out_sums_that_are_not_final`.
