# falconer-2: if it hears no probe, `recover` says that one second is gone, or none, whatever was lost

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer to the operator. Later queries name the whole hole.
- **Promise:** P283, P147, and the runbook ("It names the time since the backup as lost"). It takes a restore while no probe is in reach, as with new addresses, or with probes that are still on 0.6.0.
- **Shows:** 18 final seconds are gone, and `recover` names 1. If every lane's last second was final at the backup, it says `No second is lost, and measuring goes on.` It would say the same of a backup that is a day old.
- **Cause:** `describe` (src/cluster/recovery/recovery.cpp) gives only the bridges' seconds, and `write_off_skipped` (write_off.cpp:110) puts only time below known marks into them. `Succession::adopt` allows for unheard probes only if the cluster was founded anew.

**Test.** `tests/finds/restores/recover_hears_no_probe.py`.

**Fix.** `recover` also names all the time that a probe which it has not heard may still give back (`awaiting_floors`). It says beside that which probes those are, and that what they have spooled will be measured.

**Test in CI.** `Restore.WithNoProbeHeardNamesAllSinceTheBackupAndCallsItUnfinished`.
