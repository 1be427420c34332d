# outlets-2: With over 50 sites, a burst within the threshold raises the critical alert

State: fixed.

A model tester found it, and read the cause in the code.

- **Other promise: a false page. Plain use.** P124, P123.
- **Trigger:** a path with a limit of 1% runs clean, and then loses 80 packets in 4 s. That is 0.49% of the run, and the report says `met`.
- **Got:** `SojournPathLoss` fires, naming the carrier. With 50 sites it does not. By arithmetic, a fifth of the threshold is enough.
- **Repeats:** 2 of 2.
- **Cause:** the path's own series begins with the burst, and its earlier deliveries stay in the pool (path_counters.cpp:112). So the ratio is over one minute, not five. The rule is that of outlets-4.
- **Elsewhere:** delay, variation, and the share of down seconds.

**Fix.** A collector keeps each pooled path's last five minutes. Once the path has series of its own it gives those as a gauge, which the rules add. A path also leaves its pool when those minutes come near an alert.

**Rejected.** Moving the counts: a counter cannot fall, and copying them would count packets twice.

**Cost.** 312 bytes and a table entry for each pooled segment of a path with traffic.

**Left.** What another collector pooled before a takeover is not brought along. A pool can still alert on its paths' first few losses together.

**Test.** `Pooling.APathThatLeavesItsPoolTakesItsLastFiveMinutesAlong`, cases in `rules_test.yml`, and the script outlets-2.

**How it ended.** A path that leaves its pool within five minutes of a takeover has `path_awaits_recount`. Its counters then raise no alert, and its rows are recounted: see [coverage](../../coverage.md#alerts-after-a-takeover). The tests are `Pooling.APathThatLeavesItsPoolJustAfterATakeoverIsJudgedByItsRows` and a case in `rules_test.yml`. A pool can still alert on its paths' first few losses together, which is true of the pool.
