# operator-3: A site that was added after the backup vanished unnamed

State: fixed.

A model tester found it, on real processes. After a restore the site's paths answered with no rows and named nothing, and a follower got
none of its new rows.

**Cause.** Shards with no lane in the backup's network file got neither the skip of heights nor a write-off. Answers also passed over a
shard whose newest block did not know the lane.

**Fix.** All 48 shards skip ([operator-6](operator-6.md)). One with no lane names the time that the others name. If a disk with the site's
rows turns up, they are taken.

**Cost.** After a restore a small network has 48 chains, and an answer for all paths in the hole has a note for each.

**Test.** `Restore.ASiteThatTheBackupLacksIsNamedAndFollowedAndNoOldDiskTakesItAway`.
