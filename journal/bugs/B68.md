# B68: three gaps in the metrics and alerts

State: open.

Model testers found them: see [K56](K56.md), [clients-11](clients-11.md) and [reader-leads](reader-leads.md).

**Fixed.** One collector that ran and was not ready raised no alert, since no rule asked. `SojournCollectorNotReady` now does, and has a case in `deploy/prometheus/rules_test.yml`.

**Left.** The counters lack what a collector counted between its last scrape and a crash, and `SojournCollectorDiskLow` can come after a small disk refuses input. No fix was tried, and neither has a failing test.
