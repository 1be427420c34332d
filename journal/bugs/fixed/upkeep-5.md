# upkeep-5: After a restore, legs waited for hub batches that were gone

State: fixed.

Found by a model tester. The legs of 15 of 40 spooled seconds stayed provisional.

**Cause.** A lane's floor is that of its ends. Of a hub's slots below its own, higher floor, only the last few were given up.

**Fix.** They are given up from the lowest floor on, once the hub owes none of them.

**Test.** `Restore.LegsDoNotWaitForWhatAHubSentToTheLostCluster`.
