# restorer-3: a lane with no probe heard at the first `recover` was judged again

State: fixed.

A model tester found it, on real processes. In a cluster that was founded anew, the second `recover` gave that lane's earlier seconds new final rows, as unknown.

**Cause.** The search for a former cluster's results skipped a shard with no probe heard, and never ran again once any shard had a write-off. It also left out the second in which the oldest folder began.

**Fix.** After versions have skipped, it runs for each shard that has no write-off yet. The first second goes with those that follow it.
That still missed it in some runs, since a run's age is told in whole seconds and the folder seemed younger. So the hole begins 2 s earlier.

**Tests.** `EmptyDisks.NameTheLostTimeOfALaneThatIsHeardOnlyAtTheSecondRecover`, `EmptyDisks.NameTheSecondInWhichTheOldestFolderBegan`.
