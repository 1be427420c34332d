# stale-founding: a cluster that is founded anew on an older network file drops a newer site's spool

State: fixed.

A model tester found it, on real processes, as the second half of steward-5. Every disk and etcd are lost, there is no backup, and the collectors start on the file that they were installed with.
What was spooled on the lanes of a site that was applied later had no row.

**Cause.** The collectors found a cluster at once, acknowledge the other sites' batches and delete the slices of lanes that they do not know.

**Fix.** A new cluster that has taken no input, and hears of a later version than its own, refuses reports and gives no milestone for a minute. `recover` then puts the given file in force for all that was spooled, as in [keeper-1](keeper-1.md).
An `apply` that changes the file ends the wait too, and then the spool is dropped ([fresh11-4](fresh11-4.md)).

**Cost.** A new cluster that is given old probe folders, whose file had been changed, has its first rows a minute later. Nothing is lost, and no order is needed.

**Left.** Such a cluster must start unasked, and it gets the same input as one whose operator is late. So a longer wait only moves the edge. Keeping the slices of unknown lanes would need a version that is dated back over final seconds, and was not built.
Refusing only batches with such a slice is not enough: any other batch ends the time in which a version can be dated back.

**Tests.** `EmptyDisks.*`. What is left: `test_stale_founding_a_newer_sites_spool_is_kept`.

**Since [reigns](../../reigns.md).** Probes now report only to their own reign, so their spools wait for `recover` however late it comes. The minute is gone.
See `EmptyDisks.AClusterFoundedOnAnOlderFileKeepsANewerSitesSpool`.
