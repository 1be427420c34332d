# fresh5-1: after a restore, time was named as lost for lanes that had lost nothing

State: fixed.

A model tester found it, on real processes. It is a regression of [keeper-1](keeper-1.md)'s fix, which names the time of a lane that a restore may have lost. No row is missing, but `paths` exits 1 for that time.

**Mended in part.** After 64 further versions of the network file every lane seemed to begin with the oldest one kept, and was named. That version is now passed over (`Restore.NamesNoMeasuredTimeOnceItsVersionIsForgotten`).

**Mended further.** A site that was really new, and was applied within a day of `recover`, was taken for one that the restore lost. The ledger can tell: a site whose probes' folders all began after that `recover` never reported to the lost cluster, and is no longer named.
A lost site whose folders were all replaced after `recover` passes for a new one too. It has spooled nothing from before.

**Open.** A new site is still named until one of its probes is heard, and for good if they were started before `recover`. Until then a lost site whose probes are away looks the same in the ledger.
The other probes' versions at the time of `recover` would often tell, but nothing keeps them, and marking it in the version's number would use numbers twice.

**Attempt, not kept.** Taking a site with no probe heard for a new one passes the test of what is open, and the two others on such sites. But by that rule a lost site whose probes are away or dead has no name for its time,
which then reads as no traffic: a worse answer than the one it mends. Nor does it help where probes were started before `recover`.
A bit in the charter's version could say that `recover` heard every probe on the backup's file. It changes what is stored, and the next loss of etcd would clear it, so it was not built.

**Tests.** `Restore.ASiteWhoseProbesBeganAfterItHasLostNothing`. What is open: `test_fresh5_1_a_new_site_that_is_not_yet_heard_has_lost_nothing`.

**Since [reigns](../../reigns.md).** The probes' digests show whether a site was lost. A later site is named only if `recover` went on without their file, which the charter records.
See `Restore.ANewSiteThatIsNotYetHeardHasLostNothing`, `Restore.ANewSiteHasLostNothingWheneverItsProbesBegan`.
