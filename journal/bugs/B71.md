# B71: a site that had no results can have some named as lost

State: no fix.

The project's own runs found it: see [seed-83291627](fixed/seed-83291627.md).

**Why there is no fix.** With etcd, every collector's disk and a lane's probe folders gone, nothing is left that says whether the lane had traffic. Naming nothing would pass the busy lane's lost results off as no traffic.

**Test.** `TwoTruths.ALaneThatWasIdleLooksLikeABusyOneOnceItsFoldersAndAllDisksAreLost`.

**A new cluster's first 50 ms.** That was reasoned, and does not show. Power and etcd were lost at every 10 ms of a cluster's first 1.5 s, and at its very first commit in 100 seeds with reports waiting. No hole was named. The first commit came 300 ms after the start. A slow disk was not tried. The test is `Founding.DisksAreNotTakenForReplacedOnesFromTheFirstCommitOn`.
