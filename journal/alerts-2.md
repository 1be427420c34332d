# alerts-2: over 50 sites, alerts ignore an `[[sla]]` that names only `dst_site`

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Severity:** wrong answer (one false critical alert, one missed alert). **Promises:** P123 to P125; docs/monitoring.md, "more than `max_loss_percent`".
- **Trigger:** 51 sites, and `[[sla]] dst_site = "east"`, `max_loss_percent = 10`, `max_p99_variation_ms = 5`. Red drops 3%. Blue's queue varies by about 30 ms.
- **Expected:** no loss alert, and `SojournPathVariation` for Blue, as with 50 sites.
- **Got:** `SojournPathLoss` fires for "west to other sites" on Red. `SojournPathVariation` never does.
- **Cause:** `src/api/path_counters.cpp:21-23` judges trouble by the path's own SLA, so the path stays in the pool, and `src/api/metrics.cpp:141-151` looks up the pool's SLA with an empty
  `dst_site`. It finds none, so the pool has the default of 1% and no `varying_packets_total`. Variation is also no kind of trouble, so it never takes a path out of the pool.
- **Fix:** pool only paths that have the pool's SLA, and count varying packets as a debt.
