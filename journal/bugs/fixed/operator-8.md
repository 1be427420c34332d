# operator-8: One flipped bit in the manifest made a backup useless

State: fixed.

A model tester found it, on real processes. `restore` and `backup --reread` both stopped at the damaged file.

**Cause.** There was one copy.

**Fix.** There are two. If both are damaged, `--reread` writes them again once the cluster proves to hold one of the folder's newest blocks.
A run that reaches only a stale collector also keeps the newer charter and heads, which the tester had read in the code. A backup by 0.5.0
gets its second copy at the next run.

**Tests.** `Backup.SurvivesADamagedManifestAndHasBothCopiesWrittenAgain`, `Backup.KeepsItsNewerSettingsWhenOnlyAStaleCollectorAnswers`.
