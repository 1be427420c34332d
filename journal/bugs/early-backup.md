# early-backup: `backup` succeeds while collectors still wait for their witnesses

State: no broken promise.

A model tester read it in the code. The cluster may then have been put back in time. Such a run finds nothing to copy, keeps the folder's newer heads, and a restore brings all of them back.
If the cluster goes on to use those heights again, the next run is refused ([second-11](fixed/second-11.md)).

**Test.** `Backup.OfAClusterThatWasPutBackAndAwaitsItsWitnessesKeepsTheNewerRows`, which passes on the unchanged code.
