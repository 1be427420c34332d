# sums-7: `verify` passed altered reports

State: fixed.

A model tester found it, on real processes of 0.7.0. Outage minutes with no total, a column given twice, and one site's total as the carrier's (also outlets-11) all passed.

**Cause.** The first two were never compared, and the third matched a guessed filter.

**Fix.** The first two are refused. A total is checked only under the filters that its report states, and `verify` prints them.

**Test.** `test_one_sites_total_does_not_pass_for_the_carriers`, and that of sums-6.

**Cost.** A carrier's report that 0.7.0 made for one site or probe no longer verifies against the cluster. Make it again with its `--network-version`, or use its saved evidence.

A key that is given twice is now refused too, and so is a blank `unavailable` where time was lost or unwatched (`tests/system/test_reader_faults.py`).

**Left.** `unmeasured` and the other notes change with the cluster's state, so `verify` prints its own and does not compare them.

**How it ended.** Evidence has the note only for a period in which multicast was seen or was declared too late, and `verify` exits 1 for a report that lacks it. The test is in `test_groups_in_exports_and_reports.py`. The first try took a probe's last report with no warning as clear, and failed once in a few runs: in a replay the warning comes after all of the file's batches.
