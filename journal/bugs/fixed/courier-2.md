# courier-2: one dead probe anywhere silences the alert for a cluster that makes nothing final

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: a missed critical alert.
- **Promise:** P125. Two faults, of which the first may stand for days.
- **Shows:** isle's probe is dead, and north -> ops turns final on time. etcd then comes back empty. After 394 s with no final row on that path, only `SojournProbeDown` fires. If isle's probe lives, `SojournFinalityLate` fires.
- **Cause:** that rule in deploy/prometheus/rules.yml ends `unless on ()` any probe is silent, whatever lanes are late. No other rule covers an etcd that answers but needs `recover`, since `collector_ready` and `collector_reaches_etcd` stay at 1.

**Fix.** `cluster_unexplained_lag_seconds` goes by the holdups that wait for no silent probe, and the alert fires on that too.

**Test.** A case in `deploy/prometheus/rules_test.yml`, and the script courier-2.
