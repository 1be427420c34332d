# restorer-4: a follower of a lost cluster skipped the new one's first rows untold

State: fixed.

A model tester found it, on real processes. It missed 40 s of final rows. It came with the fix for [steward-5](steward-5.md).

**Cause.** The former cluster's hole lies above the blocks that the new one made before `recover`. An old cursor lay in the hole, and so passed as valid.

**Fix.** Such a hole counts as a fork, as in [K4](../K4.md): a cursor in it is told to start again. The new cluster's own cursors pass.

**Tests.** `EmptyDisks.TellAFollowerOfTheFormerClusterToStartAgain`, `EmptyDisks.LetTheirOwnFollowerPassTheFormerClustersHole`.
