# chaos-6: a carrier's total was `final` while it lacked half of its paths

State: fixed.

A model tester found it, on real processes of 0.7.0. The collector was cut off while it made the report.

**Cause.** The state came from an earlier status, and from the lines that were there.

**Fix.** Lines and totals are provisional while rows are out of reach or have expired. That includes the rows that place a maintenance window, and those of a watch's path. Results that are lost for good are named, and leave the report final.

**Test.** `SlaReport.NothingIsFinalWhileRowsAreOutOfReachOrHaveExpired`.
