# drayman-6: if etcd has survived and a probe is cut off, a restore writes off 20 s that no probe had sent

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium: lost data, about 20 s of each of that site's lanes, which answers name as lost.
- **Promise:** P4, P32, and runbook.md#results-are-lost: what the probes spooled after the last lost report is measured.
- **Shows:** every collector's disk is lost while south is cut off. After `restore` and `recover`, the first 20 s of the outage have no rows, though both probes spooled them and etcd knows that they were never final. If etcd is lost too, they are all measured.
- **Cause:** for a probe that is not heard, `seconds_gone_with` (src/cluster/recovery/write_off.cpp) closes the widest reach of the other probes' lost slots at once. A new reign waits for that probe's floor instead.

**Fix.** The margin is used only if etcd cannot tell what was final. What such a probe has lost later is [given up once it is heard](../late-accounts.md). No cost.

**Tests.** `EtcdSurvives.*`, `tests/finds/restores/etcd_survives_and_a_probe_is_cut_off.py`.
