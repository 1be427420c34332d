# keeper-4: a drill on a replaced collector's machine took the real probes' reports

State: fixed.

A model tester found it. Two of four probes moved to the drill, and its milestones then stopped the real cluster.

**Cause.** A probe kept dialling every collector of its own file or command line, even one that its cluster had removed.

**Fix.** It dials one that the directory lacks only when no listed collector has answered for a minute, or for 2 s from its start. By then a drill cannot be told from a real restore under that name.

**Cost.** After a restore onto other names, a restarted probe is heard up to 3 s later.

**Left.** A real probe that is pointed at a drill brings back its milestone, and the real cluster stops until `recover`. Collectors that have stayed up could tell, but the probe would keep the milestone for their next start. The runbook warns of it.
One fix was built and run: a collector that is up to date ignores a milestone whose heights were skipped. The test of what is left passed, as did the rollback tests but for the one that expects the stop.
It was dropped for reasons that were not run. Collectors that survive a real restore get the same milestone, and would then go on beside it. And it would move the stop to some later restart, where `recover` would close more. A probe cannot refuse a drill, which is the same to the byte as a real restore. And the reports that the drill took are given up only by `recover` or after 6 hours.

**Test.** `OrdersTest.ACollectorThatWasRemovedIsDialledOnlyOnceTheClusterIsGone`. What is left: `test_keeper_4_a_drills_milestone_stops_no_cluster_that_has_stayed_up`, and `Rollback.ADrillsMilestoneIsToldOfAndChangesNoFinalRow` for the way out.

**Since [reigns](../../reigns.md).** Milestones are compared only within a reign, and `restore --drill` makes a cluster that takes no real probe.
See `Rollback.ADrillsMilestoneStopsNoCluster`, `Restore.ADrillHasEveryRowAndTakesNoProbeOfTheOriginal`.
