# delays-14: no alert for a source that the collectors have dropped

State: fixed.

A model tester found it, and read the cause in the code.

- One ordinary fault. P125; docs/monitoring.md ("Its clock source is distrusted").
- **Trigger:** an edge contradicts its hand-off's source by 2 ms, so all of the site's paths have a bound of 10 ms.
- **Expected:** `SojournProbeClock`. **Got:** `cluster_probe_clock_trusted` is 1, and the error is under 10 µs. No supplied rule reads the metrics of degraded delay. The script reads the gauges, and does not run Prometheus.
- **Cause:** src/api/metrics/metrics.cpp:123 shows only the probe's own opinion.
- **Rule:** a source under a notice is distrusted.

**Test.** `tests/finds/alerts/dropped_clock_source.py`.

**Fix.** A probe that holds a notice against its source says so as its clock problem, which the gauge and the status already read. `NoticePad.DoubtsItsSourceUntilItIsInTouchAndTheNoticeHasEnded` tests it.
