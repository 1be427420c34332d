# fresh14-3: one probe on a new folder made a late `recover` apply a stale file

State: fixed.

A model tester found it, on real processes. It is [fresh11-2](fresh11-2.md) again, with one probe that had lost its folder too. 15 of 15 live rows of a path were false loss.

**Cause.** That probe took version 1 from the new cluster, so the probes seemed to differ.

**Fix.** Only versions that are later than the cluster's own count.

**Cost.** If some probes never got beyond version 1 and the rest agree, `recover` now only says to run `apply`.

**Test.** `EmptyDisks.LeaveProbesTheirFileThoughOneHasTakenTheClusters`.
