# lockman-6: one probe's backlog silences the alert for a cluster that makes nothing final

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low: a missed critical alert.
- **Promise:** P125. Two ordinary faults. It is a variation of [courier-2](courier-2.md).
- **Shows:** isle's probe is sending a backlog over a thin link. etcd comes back empty, so north -> ops has no final row for over 6 minutes, though it waits for no probe. `SojournFinalityLate` does not fire. Without the backlog it does.
- **Cause:** the rule's second `unless` (deploy/prometheus/rules.yml) lets any probe's backlog of over 30 s explain all lateness, in every lane. courier-2's fix covers only probes that are silent.

**Test.** `tests/finds/lockman/lockman-6.py`.
