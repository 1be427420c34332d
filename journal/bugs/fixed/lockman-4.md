# lockman-4: after all collectors restart, the metrics' p99 is 50 ms off, "within 45 µs"

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low: a wrong delay with a small bound, for up to two minutes.
- **Promise:** P7, P18, P69. It is a variation of [witness-5](witness-5.md).
- **Shows:** a path has 69 ms for 20 s and then 19 ms. All collectors are killed and started. `path_delay_p99_seconds` is 19.29 ms within 0.045 ms, where the rows of this minute and the last give 69.29 ms.
- **Cause:** `lacks_recent_seconds` (src/api/metrics/metrics.cpp) withholds the gauges only for shards that a peer was seen to lead. It does not ask whether this collector has itself run for the whole period. A lone collector that restarts has the same gap.

**Fix.** A collector that found blocks in etcd as it started gives no percentiles for two minutes. A new cluster gives them at once.

**Cost.** The gauges are absent for two minutes after a restart.

**Test.** `Overview.ARestartedCollectorKnowsThatItDidNotCommitTheLastMinutes`, and `tests/finds/alerts/delay_metrics_after_a_restart.py`.
