# second-6: 3% loss on a busy path hid a thin path's outage of 3 minutes

State: fixed.

A model tester found it, after [desk-2](desk-2.md) was called fixed: `outage_minutes` was 0.

**Cause.** The chance of so many losses in a row was multiplied by the busy path's samples, among which no run can pass for an outage.

**Fix.** It is multiplied by the thin path's own seconds with a sample, and by the number of paths that were hit. No cost.

**Test.** `SlaReport.NorDoesItHideOneOfSevenSamplesInThreeMinutes`.
