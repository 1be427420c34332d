# record-6: A scrape closed the minute between two replays

State: fixed.

A model tester found it. The second replay then counted in no row.

**Cause.** Since [paper-4](paper-4.md)'s fix the recount asked for rows of a minute, and that has the cluster close idle time.

**Fix.** It asks only for whole sums, which close nothing. No cost.

**Test.** `Routes.AScrapeAsksForNoStepSinceThatClosesIdleTime`.
