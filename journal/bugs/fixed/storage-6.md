# storage-6: renaming a site while a probe was away stranded seconds

State: fixed.

Found by a model tester. The seconds around the rename waited for good for a probe that had never been away.

**Cause.** Input that waits is rewritten with only the shards that need it, and these were found by the site in each batch's header. Seconds on the other side of the
rename read the same batches from another shard.

**Fix.** Needs are found by every site that the probe has had, which covers a move too. A rewrite also keeps the shards in which the batch had no slices,
since a lane that a later version adds reads back into them. No cost.

**Test.** `Keeping.ARenamedSitesLanesFindTheBatchesThatHaveItsOtherName`.
