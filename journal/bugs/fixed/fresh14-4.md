# fresh14-4: a former cluster's hole is too short, or missing, on a lane whose probes all have new folders

State: fixed.

A model tester found it, on real processes. Every disk and etcd were lost with no backup, and so were the folders of a lane's hand-offs, which were heard at `recover`. It is a rest of [fresh11-5](fresh11-5.md), and c5c16b6f has it too.
In each of these cases the lane has no rows and nothing is named, so the time reads as no traffic.

| Case | Time |
|---|---|
| The new folders began 30 s after the loss | Those 30 s |
| The only probe with an old folder had been cut off for 30 s at the loss | Those 30 s, of which 20 rows had been final |
| One of the lane's sites also has a dead probe, which is retired | All that the former cluster had |

**Cause, by reading.** Such a shard copies the hole of the others, which ends with their last lost report. It should run on until the lane's own folders began. A shard with any probe unheard copies nothing.

**No fix tried.** It was found late, and each earlier change to this code brought a new bug.

**Tests.** `test_fresh14_4_the_time_from_a_former_clusters_end_until_new_folders_is_no_silence` has the first case, whose cause the second shares. `test_fresh14_4_a_retired_probe_beside_new_folders_hides_no_former_clusters_hole` has the third.

**Since [reigns](../../reigns.md).** A lane's hole runs to the highest floor of its own probes, so no shard copies another's.
See `EmptyDisks.TheTimeFromAFormerClustersEndUntilNewFoldersIsNoSilence`, `EmptyDisks.ARetiredProbeBesideNewFoldersHidesNoFormerClustersHole`.
