# falconer-4: a backup that turns up after the cluster was founded anew cannot be brought in

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** dead end, and an untrue step of the runbook. Restoring that backup everywhere would lose what was measured since.
- **Promise:** P151, P286, and runbook.md#results-are-lost ("If a lost disk or a newer backup turns up, start one collector on it, and the others copy what they lack").
- **Shows:** etcd and all disks are lost, and no backup is at hand. After `recover` it is found. The collector that is started on it says that the others belong to another cluster, and advises `recover`, which fails. No row comes back, and there is no failure to spare.
- **Cause:** empty collectors with an empty etcd draw a new cluster id (`Steward::found_if_vacant`), and peers with another id are turned away. `recover` adopts the former cluster's probes, but not its blocks.

**Test.** `tests/finds/restores/backup_turns_up_after_a_new_founding.py`.

**Not tried.** The backup and the new cluster are two histories, and joining them needs a design of its own. No row is lost: a drill serves the backup's rows, and the runbook now says so.
