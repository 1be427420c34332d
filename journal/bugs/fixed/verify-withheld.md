# verify-withheld: `verify` proves a false sum where the cluster withholds the period's provisional rows

State: fixed.

It was a lead left by [office-17](office-17.md), and a model developer showed it on a cluster. 20 s are final. Then the near probe sends 20,000 s more, and the far probe is away. The true sum of the 20 s, with `seconds` changed to 20,000, gets "All 1 rows match". With a backlog of 30 s it is refused.

**Cause.** `verify` asks for the period's provisional sums, and fails the rows that it gets. With a long backlog the cluster leaves the sum out, and says "some provisional rows of a <-> b" in `unavailable`. `fetch_unfinished` did not read that.

**Fix.** It refuses if that answer may lack provisional rows, and says why.

**Cost.** A true sum is refused too while another lane of the same file has such a backlog in its period.

**Test.** `test_a_sum_over_a_backlog_is_not_proved`.

**A lead that was dismissed.** `verify --backup` refuses the sum of a replay's first minute if the backup is older than the export. That is right: the idle seconds before the file turn final only when a reader asks, and until then another file could add to them.
On real processes a backup taken after the export proved that sum, and for live probes one taken before it did too.
