# tools-15: After a restore with one damaged roll-up, no backup ever finishes again

State: fixed.

Found by a model tester, who read the cause in the code of 0.5.0.

- **Severity:** dead end, and the network file is no longer backed up. **Promises:** P149, P147, P151.
- **Trigger:** one bit flips in a backup's pack of minutes whose seconds have expired. Restore (it says so), `recover` twice, `apply` a change, and back up.
- **Got:** `recover` says that all is well and the status lists no problem, but answers say for good that the shard "has yet to copy" results. Every `backup` exits 1 with "see `sojourn status`": to the old folder, with
  `--reread`, and to a new one. Blocks are still copied, but the manifest is never replaced, so a later restore has the old network file (tools-1, operator-13).
- **Cause:** `recover` writes off only lacking *seconds* (`Archive::holes`), so `History::lacking(minutes)` never empties. `back_up` returns before `save_manifest` if any shard lacks anything (`src/cluster/backup/backup.cpp:178`).

**Fix.** If every collector answers and none has the roll-up, `backup` warns and finishes. A newer charter is now saved before any block, so a run that fails keeps it too.
Answers still name the shard for that time, and no longer say that a copy is sure to come.

**Test.** `Backup.GoesOnOnceEveryCopyOfARollUpIsLost`.
