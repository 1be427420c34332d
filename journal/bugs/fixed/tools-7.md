# tools-7: A drill's copy is accepted into the real backup folder, and no real backup works again

State: fixed.

Found by a model tester, who read the cause in the code of 0.5.0.

- **Severity:** other broken promise; backups stop for good in that folder. **Promise:** P150 ("refuses another chain"). (A lead of operator/FINDS.md.)
- **Trigger:** `restore --dir drill`, `up`, and one `backup --dir drill` to the usual folder, as a drill machine with the same timer would. The real cluster runs on.
- **Got:** the drill's backup exits 0, and puts its write-off and its charter in the folder. Every later backup of the real cluster exits 1, `--reread` too, with the advice to "empty the data folder that holds it", which is the backup.
- **Cause:** a restored cluster keeps the id, and `claim` (`src/cluster/backup/backup.cpp:55`) checks nothing else. A real restore and a drill look alike at that moment, so the way out is probably to let the real cluster's run drop or set aside the fork's blocks.

**Fix.** A charter's version shows when the cluster was last recovered. If the folder's is later than the cluster's, and the cluster has final seconds after that time, it has run on
beside its copy. The copy's files are then moved to `aside-TIME/`. A cluster whose write-offs are at odds with the folder is refused before anything is written.
A cluster that has stopped, such as an old collector that boots after a real restore, has no such seconds and moves nothing. Nor does any if the copy has saved rows ([audit-4](audit-4.md)).

**Test.** `Backup.TheOriginalTakesItsFolderBackFromADrill`.
