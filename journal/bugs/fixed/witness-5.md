# witness-5: After a short failover, the metrics' median delay is 50 ms off, "within 49 µs"

State: fixed.

A model tester found it, and read the cause in the code.

- **Wrong answer. One ordinary fault.** P7; docs/monitoring.md ("over this minute and the last", "combine their gauges with `max`").
- **Trigger:** the collector that leads a path is frozen for 5 s during a spell of delay.
- **Got:** the rows' median is 19.2 ms. `max(sojourn_path_delay_p50_seconds)` is 69.1 ms, with an error of 0.049 ms.
- **Cause:** `RecentDelays` (src/api/metrics/packet_totals.cpp) holds only the seconds that this collector committed. The stand-in gives its few seconds as the whole period's, until they are two minutes old.
- **Rule:** only a collector that has the whole period gives its percentiles, or they are read from the rows.
- **Elsewhere:** p99, and watches. A cut-off collector's gauges never age, since they go by its own newest final second.

**Fix.** A collector gives a path's percentiles only if no other has led its shard and committed in the last two minutes, and it is in touch with the others.

**Rejected.** Reading them from the rows: a scrape would wait for a query, and each watch would need two minutes of flows.

**Cost.** The gauges are absent for two minutes after a failover. The script took absence for a fault of its own, so it now asks every two seconds until they have returned, and compares each figure that it gets.

**Test.** `Metrics.OnlyACollectorThatHasTheWholePeriodGivesPercentiles`, and the script witness-5.
