# sums-5: later traffic took an outage out of a final report

State: fixed.

A model tester found it, on real processes of 0.7.0. A breached line vanished when the dead path came back by another carrier.

**Cause.** A dead path's carriers were sought on both sides of the period.

**Fix.** The search ends with the period. For a period of whole hours it reads whole hours, so expiry does not change it.

**Test.** `Routes.ReportADeadPathByWholeHoursThatEndWithThePeriod`.

**Cost.** A path that never delivered before the period's end is its sending carrier's, as its rows say.
