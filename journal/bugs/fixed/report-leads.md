# report-leads: Four smaller faults of reports and alerts

State: fixed.

A model tester saw the first once, and read the others in the code. The first was repeated on real processes, and the rest by their tests.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A report of one second that lost 8 of 8 had no unavailable time and no worst second | A sum over one second was served as that second's row, which has neither | A report's rows are always rolled up | `Reports.OfOneSecondHaveItsOutage` |
| One second with no clock bound made a period's delay `inconclusive` | The line dropped its range, though a row's range already allows for such packets | It keeps the range, unless none of a probe's delays had a bound | `SlaReport.ASecondWithNoClockBoundHidesNoBreachOfDelay` |
| One slow sample of a watch at 1 in 16 raised `SojournWatchDelay` | The floor of three was on weighed packets | It is on samples, as for paths and in the recount | "a sampled watch's delay takes three samples…" in `rules_test.yml` |
| With an `[[sla]]` taken out and put back, old slow packets counted as new for 5 minutes | The counter vanished but kept its value, and the rules count a new series whole | A counter that has counted stays | `Metrics.ACounterOutlastsItsThresholdOnceItHasCounted` |

**Dismissed.** A watch was thought to get 100% coverage where its path has no sample, since an idle path's blind rows are dropped. But a path has a row for each second in which
a watch had a sample, so it is not idle. On real processes, with the path at 1 in 4,096 and the probe off for 40 s, the watch's line had those 40 blind seconds.
That run showed [the opposite error](watch-coverage.md).
