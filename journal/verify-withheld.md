# verify-withheld: `verify` proves a false sum where the cluster withholds the period's provisional rows

State: open.

It was a lead left by [office-17](office-17.md), and a model developer showed it on a cluster. 20 s are final. Then the near probe sends 20,000 s more, and the far probe is away. The true sum of the 20 s, with `seconds` changed to 20,000, gets "All 1 rows match". With a backlog of 30 s it is refused.

**Cause.** `verify` asks for the period's provisional sums, and fails the rows that it gets. With a long backlog the cluster leaves the sum out, and says "some provisional rows of a <-> b" in `unavailable`. `fetch_unfinished` does not read that.

**Tried.** Nothing: it was shown too late to test a fix. The likely one is to fail a sum if that answer names anything unavailable on its path, other than written-off seconds.

**Until then.** Verify seconds, or check that `sojourn paths` gives the sum as final. Checks with `--evidence` do not ask this question.

**Test.** `test_verify_withheld_a_sum_over_a_backlog_is_not_proved`, expected to fail.
