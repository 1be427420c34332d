# tools-8: After a restore, rows vanished unnamed if `recover` heard only a probe that had been away

State: fixed.

A model tester found it, on real processes. The hole ended where that probe's outage began, for every path.

**Cause.** The hole ran until now only if none of a shard's probes was heard.

**Fix.** It does so if any is unheard. As a trial, the simulation's `disaster` mode then lost etcd too and restored one disk. 2 of 106 such
runs showed a second form. Live reports go ahead of a backlog, so slots after a probe's oldest unacknowledged one can be lost too. The 21 s
that [K8](K8.md) took away had hidden that for short backlogs. A probe now counts as unheard if more of those slots are missing than it owes.

**Cost.** With a dead probe, and etcd lost too, the time until `recover` is named for good, although spools fill it.

**Tests.** `Recovery.AProbeThatWasAwayDoesNotBoundTheHoleOfThoseThatAreNotHeard`, `Recovery.ABacklogThatLiveReportsHadPassedDoesNotBoundTheHole`.
