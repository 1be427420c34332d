# restorer-1: `recover` wrote off a new cluster's own waiting seconds

State: fixed.

A model tester found it, on real processes. The cluster had been founded anew, and a site was cut off during the first `recover`. 8 s of the cut were closed with no rows. It came with the fix for [steward-5](steward-5.md).

**Cause.** Input that the new cluster had deleted in the usual way counted as lost, and the unheard probe added its margin.

**Fix.** A former cluster's write-off passes over input that the new cluster has deleted. The first way to tell was [fresh11-1](fresh11-1.md).

**Test.** `EmptyDisks.KeepTheirOwnSecondsThatWaitForAProbeDuringRecover`.
