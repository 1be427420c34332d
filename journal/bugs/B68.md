# B68: three gaps in the metrics and alerts

State: open.

Model testers found them: see [K56](K56.md), [clients-11](clients-11.md) and [reader-leads](reader-leads.md).

**Fixed.** One collector that ran and was not ready raised no alert, since no rule asked. `SojournCollectorNotReady` now does, and has a case in `deploy/prometheus/rules_test.yml`.

`SojournCollectorDiskLow` could come after a small disk refused input, since the reserve is far over 5% of such a disk. It now also fires at one and a half times the reserve: "a small disk is an alert before it is down to its reserve", in the same file.

**Left.** The counters lack what a collector counted between its last scrape and a crash. They promise only to count none twice, and the alerts make up for it from the rows. [K56](K56.md) has the three fixes that were rejected. `test_b68_the_counters_have_what_a_collector_counted_before_it_crashed`, in `tests/known/test_open_reports.py`, is expected to fail.
