# audit-4: An old cluster that ran again took the backup folder from its successor

State: fixed.

Found by a model tester. The fix of [tools-7](tools-7.md) caused it: one final second after the restore proved "the original", so the live cluster's rows were moved aside and its backups refused.

**Fix.** Nothing is moved if the restored cluster's blocks hold a row. **Cost.** After a drill that measured and wrote to the real folder, the real cluster needs a new one, and is told so.

The tester also read that a drill which runs on would pass for the original once the real cluster has rebuilt etcd. It did replace the folder's network file. A cluster that has written off what the folder holds is now refused first.

**Tests.** `Backup.AnOldClusterThatRunsAgainTakesNoRowsFromItsSuccessor`, `Backup.ADrillThatRunsOnDoesNotTakeTheFolderOnceTheOriginalHasRebuiltEtcd`.
