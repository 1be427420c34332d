# fresh14-1: new folders that are first heard after `recover` give a former cluster's seconds new rows

State: fixed.

A model tester found it, on real processes. Every disk and etcd were lost with no backup, and so were the folders of both probes of a lane. They started just after `recover`, which was then run again.
Each second of that lane that had been final got a new final row, `not_capturing`, and nothing was named. At c5c16b6f the rows vanished unnamed. It is a rest of [fresh11-5](fresh11-5.md).

**Cause, by reading.** The first `recover` skips the shard, of which no probe is heard, and moves its probes' terms back. At the second, no shard that is left shows a former cluster. With no hole there, the new folders' gaps give those seconds rows.

**No fix tried.** It was found late, and each earlier change to this code brought a new bug.

**Test.** `test_fresh14_1_new_folders_that_are_heard_after_recover_get_the_former_clusters_hole`.

**Since [reigns](../../reigns.md).** The charter holds the hole from the first `recover` on, and a new folder gives back no time from before its run.
See `EmptyDisks.NewFoldersThatAreHeardAfterRecoverGetTheFormerClustersHole`.
