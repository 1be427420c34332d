# outlets-4: With over 50 sites, a path's first 8 lost samples do not count, so a breach raises no alert

State: fixed.

A model tester found it, and read the cause in the code.

- **Other promise. Plain use.** P124, P123.
- **Trigger:** a thin path with a limit of 0.1% loses 15 of 1,500 samples in 5 minutes. The report says `breached`.
- **Expected:** `SojournPathLoss` at 10 lost samples, as with 50 sites. **Got:** its series counts 7, and nothing fires.
- **Repeats:** 2 of 2. In a collector's first 5 minutes the alert did fire, probably by the recount.
- **Cause:** a path leaves the pool only once its debt reaches 8, and those losses stay in the pool (src/api/metrics/path_counters.cpp:10, :112). Only down seconds are carried over.
- **Rule:** whether an alert fires does not depend on pooling. A path that leaves the pool takes its last 5 minutes along.
- **Elsewhere:** the 3 samples of the alerts for delay and variation.

**Fix.** A collector keeps each pooled path's last five minutes. Once the path has series of its own it gives those as a gauge, which the rules add. A path also leaves its pool when those minutes come near an alert.

**Rejected.** Moving the counts: a counter cannot fall, and copying them would count packets twice.

**Cost.** 312 bytes and a table entry for each pooled segment of a path with traffic.

**Left.** What another collector pooled before a takeover is not brought along. A pool can still alert on its paths' first few losses together.

**Test.** `Pooling.APathThatLeavesItsPoolTakesItsLastFiveMinutesAlong`, cases in `rules_test.yml`, and the script outlets-4.

**How it ended.** A path that leaves its pool within five minutes of a takeover has `path_awaits_recount`. Its counters then raise no alert, and its rows are recounted: see [coverage](../../coverage.md#alerts-after-a-takeover). The tests are `Pooling.APathThatLeavesItsPoolJustAfterATakeoverIsJudgedByItsRows` and a case in `rules_test.yml`. A pool can still alert on its paths' first few losses together, which is true of the pool.
