# B68: three gaps in the metrics and alerts

State: fixed in part, and no fix for the rest.

Model testers found them: see [K56](fixed/K56.md), [clients-11](fixed/clients-11.md) and [reader-leads](reader-leads.md).

**Fixed.** One collector that ran and was not ready raised no alert, since no rule asked. `SojournCollectorNotReady` now does, and has a case in `deploy/prometheus/rules_test.yml`.

`SojournCollectorDiskLow` could come after a small disk refused input, since the reserve is far over 5% of such a disk. It now also fires at one and a half times the reserve: "a small disk is an alert before it is down to its reserve", in the same file.

**No fix.** The counters lack what a collector counted between its last scrape and a crash. Two Prometheus servers, of which only one had scraped it in time, ask the survivors the same. Whatever those added for the one, the other would count twice. The alerts make up for it from the rows, and [K56](fixed/K56.md) has the three fixes that were rejected.

**Test.** `tests/system/test_lost_counters.py`. It replaces an expected failure that had itself scraped the lost counts, and so asked for them twice.
