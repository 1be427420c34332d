# lockman-6: one probe's backlog silences the alert for a cluster that makes nothing final

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low: a missed critical alert.
- **Promise:** P125. Two ordinary faults. It is a variation of [courier-2](courier-2.md).
- **Shows:** isle's probe is sending a backlog over a thin link. etcd comes back empty, so north -> ops has no final row for over 6 minutes, though it waits for no probe. `SojournFinalityLate` does not fire. Without the backlog it does.
- **Cause:** the rule's second `unless` (deploy/prometheus/rules.yml) lets any probe's backlog of over 30 s explain all lateness, in every lane. courier-2's fix covers only probes that are silent.

**Fix.** `cluster_lag_apart_from_backlogs_seconds` leaves out the paths of a site with a backlog, and those that wait for such a probe. While it is over a minute, no backlog excuses anything.

**Rejected.** Putting this into `cluster_unexplained_lag_seconds`. With one probe dead and backlogs growing at all others, nothing would fire.

**Test.** `Metrics.ABacklogExplainsOnlyTheLatenessOfItsOwnPaths`, "a probe's backlog explains only the lateness of its own paths" in `deploy/prometheus/rules_test.yml`, and `tests/finds/alerts/stalled_cluster_beside_a_backlog.py`.
