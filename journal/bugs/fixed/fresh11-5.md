# fresh11-5: a former cluster's results were never named for a lane whose probes all had new folders

State: fixed.

A model tester found it, on real processes. The cluster had been founded anew, and a third site's probe still had its folder. The lane's earlier time read as no traffic.

**Cause.** A shard's hole came only from its own probes' lost reports, and new folders have none.

**Fix.** If other shards show a former cluster, a shard whose probes are all heard and show nothing names the same time, as one with no lane does.

**Failed attempt.** Closing the time before those folders began named nothing: the new cluster had already made it final, with no rows.

**Cost.** The lanes of a site that is new with the cluster may be named for that time too.

**Left.** [fresh14-1](fresh14-1.md) and [fresh14-4](fresh14-4.md).

**Test.** `EmptyDisks.NameTheLostTimeOfALaneWhoseProbesAllHaveNewFolders`.
