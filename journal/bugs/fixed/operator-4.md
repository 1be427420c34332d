# operator-4: A disk that turned up was partly deleted before it was copied

State: fixed.

A model tester found it, on real processes. Results had been written off in a cluster of five. A collector started on its old disk, and
deleted the shards of which it was no replica.

**Cause.** A moved shard was dropped once its replicas were whole, and written-off heights do not count as lacking.

**Fix.** Before it drops a shard, a collector asks each replica what it wants, and keeps the shard while it has any of that. The question
also tells the replica whom to fetch from. A replica now stays with a source that had written-off blocks: taking turns cost 2 s for each
piece.

While the copying is under way, one answer can have the rows and the next, from another replica, still name them as lost. The find's
control looks only once after it first sees them, and failed so in one run. With a wait of 10 s before that look it held.

**Cost.** One more message between collectors.

**Test.** `Restore.ACollectorKeepsShardsThatAreNotItsOwnUntilTheReplicasHaveWhatTheyWroteOff`.
