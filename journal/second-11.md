# second-11: after a rollback, a backup or a restored disk kept the losing chain unnoticed

State: fixed.

A model tester found it, on real processes. Heights had been used again before a witness was heard. Rows that were final after `recover` were then gone, with nothing named.

**Cause.** The written-off heights hid the link that would have shown the fork, and nothing compared the block below them with the write-off's record of it.

**Fix.** An archive that holds another block there takes no later head: `backup` asks for a new folder, and a collector says to empty its own. No replica is asked for written-off blocks until it has the head.

**Left.** With over three collectors, one that is no replica of the shard can still offer such blocks, for seconds that are named as lost.

**Test.** `Backup.OfAChainWhoseHeightsWereUsedAgainIsNeitherAddedToNorServed`.
