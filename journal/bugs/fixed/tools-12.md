# tools-12: One unreadable sector that holds a whole small file stops the restore of everything

State: fixed.

Found by a model tester, who read the cause in the code of 0.5.0.

- **Severity:** other broken promise; deleting the named file gets past it. **Promise:** P151 ("with damage it restores the rest").
- **Trigger:** EIO on the one sector of a file of under 4 KiB, such as a young page (or, by the code, `expired.v1`).
- **Got:** `restore` stops at that file at every try, and the collector refuses the folder. The same sector in a longer file costs only its blocks (the control). **How often:** 2 of 2.
- **Cause:** `Salvaged::read` fails if nothing of the file reads, and `copy_file` (`src/cluster/backup/restore.cpp:22`) passes that on.

**Fix.** `restore` writes zeros for whatever it cannot open or read, and names the file. The backup is unchanged, so a later try can still get it.

**Test.** `Restore.AFileOfWhichNothingReadsCostsOnlyItself`.
