# B71: a site that had no results can have some named as lost

State: no fix.

The project's own runs found it: see [seed-83291627](seed-83291627.md).

**Why there is no fix.** With etcd, every collector's disk and a lane's probe folders gone, nothing is left that says whether the lane had traffic. Naming nothing would pass the busy lane's lost results off as no traffic.

**Test.** `TwoTruths.ALaneThatWasIdleLooksLikeABusyOneOnceItsFoldersAndAllDisksAreLost`.
