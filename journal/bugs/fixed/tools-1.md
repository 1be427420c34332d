# tools-1: A backup that reaches only a stale collector takes the folder back to an older network file

State: fixed.

Found by a model tester, who read the cause in the code of 0.5.0.

- **Severity:** lost data (confirmed versions of the file, with their dates), and rows that are held are neither served nor named. **Promises:** P149 ("every version of the network file"), P151. (A lead of operator/FINDS.md.)
- **Trigger:** c3 is off. A site is added, measured and backed up. c1, c2 and etcd are lost, c3 boots, and the timer runs `backup` once more.
- **Expected:** the folder keeps the newer charter and heads.
- **Got:** exit 0, and the manifest is c3's. A restore serves 34 of the 78 rows that the folder held, and names none of the rest. They come back once the file is applied again; a changed probe list would give operator-13's false loss.
- **Cause:** `back_up` saves `cluster->manifest` without comparing it with the folder's (`src/cluster/backup/backup.cpp:184`). Compare revisions and heads, not the charter's version, which a restore resets.

**Fix.** The folder keeps the newer charter and heads. Versions no longer go back at a restore, so they can be compared.

**Test.** `Backup.KeepsItsNewerSettingsWhenOnlyAStaleCollectorAnswers`.
