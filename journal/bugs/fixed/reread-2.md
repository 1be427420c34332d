# reread-2: one restored disk made `recover` write off what the other disks held

State: fixed.

A model tester found it, on real processes, after the fix for [operator-6](operator-6.md). With etcd lost and one collector restored from a backup, `recover`
skipped all heights, named a hole and ended every retirement, although the other disks had everything.

**Cause.** Any disk that was marked as restored was taken for proof that the whole cluster had gone back.

**Fix.** Each disk says which heads it knew by itself. A restored one proves a loss only in a shard where no other has gone as far. If two of a shard's disks are gone and a third
has gone further than the backup, the probes decide, and a loss is assumed if one that is not retired is unheard.

Comparing tips would not do: by the time of `recover` the disks have copied each other. A disk that has never been up to date counts as lost for the same reason.

**Tests.** `RestoredDisks.BesideOneThatHasEverythingNameNoHoleAndEndNoRetirement`. `RestoredDisk.StillShowsALossBesideDisksThatMayBeOldOrHaveOnlyCopiedIt` guards the other side.
