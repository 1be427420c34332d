# audit-8: probes on new folders vouched that a restore had lost nothing

State: fixed.

A model tester found it, on real processes. `recover` named no hole, 40 final rows turned blind, and a follower skipped 56. The fix for [reread-2](reread-2.md) caused half of it.

**Cause.** Any probe that was heard counted as a witness. One on a new folder knows nothing, and its opening gap excused all earlier time.

**Fix.** A probe is a witness only if its folder is older than the newest final second on the disks. Where etcd has no span, its site's lanes are closed and named until its folder began.

**Left.** If such probes are first heard after `recover`, their gaps give blind rows inside the named hole ([K4](../K4.md)).

**Test.** `RestoredDisk.IsNotOutvotedByProbesOnNewFolders`.

**Since [reigns](../../reigns.md).** A new folder's floor is the start of its run, whenever it is heard, so its gaps give the hole no rows.
See `RestoredDisk.NewFoldersThatAreHeardOnlyLaterGiveTheHoleNoRowByGapOrByBatch`.
