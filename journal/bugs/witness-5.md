# witness-5: After a short failover, the metrics' median delay is 50 ms off, "within 49 µs"

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Wrong answer. One ordinary fault.** P7; docs/monitoring.md ("over this minute and the last", "combine their gauges with `max`").
- **Trigger:** the collector that leads a path is frozen for 5 s during a spell of delay.
- **Got:** the rows' median is 19.2 ms. `max(sojourn_path_delay_p50_seconds)` is 69.1 ms, with an error of 0.049 ms.
- **Cause:** `RecentDelays` (src/api/metrics/packet_totals.cpp) holds only the seconds that this collector committed. The stand-in gives its few seconds as the whole period's, until they are two minutes old.
- **Rule:** only a collector that has the whole period gives its percentiles, or they are read from the rows.
- **Elsewhere:** p99, and watches. A cut-off collector's gauges never age, since they go by its own newest final second.

**Test.** `tests/finds/witness/witness-5.py`.
