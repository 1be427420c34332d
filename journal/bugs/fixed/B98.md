# B98: `verify` refused a true sum beside another path's backlog

State: fixed.

It was the cost of [verify-withheld](verify-withheld.md)'s fix, which a model developer noted.

**Shows.** A file has the sums of a -> b and b -> a. While c -> d has a backlog of 20,000 s, `verify` says that it "cannot tell whether the sums' periods are final".

**Cause.** One query serves all the sums of a period, and any gap in its answer stopped the proof.

**Fix.** A gap that names its pairs of sites counts only if the file has a sum on one of them.

**The rest of B98.** Reports of 0.7.0 are proved by that release's rules: [outlets-12](outlets-12.md). Those of 0.6.0 name no network file, so nothing says what to prove. A drill that wrote to the real backup folder has no fix: [drill-rows](../drill-rows.md).

**Test.** `test_a_backlog_elsewhere_keeps_no_sum_from_being_proved`.
