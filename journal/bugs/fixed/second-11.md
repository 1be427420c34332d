# second-11: after a rollback, a backup or a restored disk kept the losing chain unnoticed

State: fixed.

A model tester found it, on real processes. Heights had been used again before a witness was heard. Rows that were final after `recover` were then gone, with nothing named.

**Cause.** The written-off heights hid the link that would have shown the fork, and nothing compared the block below them with the write-off's record of it.

**Fix.** An archive that holds another block there takes no later head: `backup` asks for a new folder, and a collector says to empty its own. A request for written-off blocks names the block below them, and a collector that holds another there gives none. That replaced asking only replicas that had the head, which left out collectors that were no replicas.

**Test.** `Backup.OfAChainWhoseHeightsWereUsedAgainIsNeitherAddedToNorServed`, `WrittenOffHead.IsNotFilledFromAChainThatForkedBelowIt`.
