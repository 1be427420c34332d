# tools-10: The runbook's `restore` fails on a machine that has just had the package installed

State: fixed.

Found by a model tester, who read the cause in the code of 0.5.0.

- **Severity:** minor. **Promise:** P151 (runbook: "as the collector's user and before it starts"). (A lead of settings/FINDS.md.)
- **Got:** "cannot create the folder /var/lib/sojourn: Permission denied". Starting the unit first, to have the folder made, founds a new cluster that takes the probes' spools (operator-1, operator-9).

**Fix.** The package makes `/var/lib/sojourn` for the user `sojourn`. **Test.** `test_package.py` reads the package's script for it.
