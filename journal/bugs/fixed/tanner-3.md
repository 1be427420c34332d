# tanner-3: `recover` puts an outdated network file in force, though the backup knows it as outdated

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** lost data, and rows that name the wrong carrier. A regression, from the fix of [warden-11](warden-11.md).
- **Promise:** P284, P128, P4. It takes an old copy of the file at `recover`, while no probe is heard.
- **Shows:** 0 of 20 spooled rows are measured, as `settings_differ`, and new rows name the former carrier. `recover` says that the newest file was lost, though the backup has it. The status has no problem.
- **Cause:** `make_up_for_lost_file` (src/cluster/recovery/floors.cpp) takes any text but the newest for a later version, with no `--accept-config`. Probes that return on the backup's newest version do not undo that.

**Fix.** An earlier version's text is taken only if every probe is heard, and none knows of a version. Otherwise `recover` keeps the backup's file, and says to run `apply` if the given one is today's.

**Tests.** `Aftermath.AStaleCopyOfTheFileIsNotTakenWhileProbesAreYetToBeHeard`, `tests/finds/restores/outdated_network_file.py`.
