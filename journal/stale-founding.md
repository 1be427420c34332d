# stale-founding: a cluster that is founded anew on an older network file drops a newer site's spool

State: open.

A model tester found it, on real processes, as the second half of steward-5. Every disk and etcd are lost, there is no backup, and the collectors start on the file that they were installed with.
What was spooled on the lanes of a site that was applied later has no row.

**Cause.** The collectors found a cluster at once, acknowledge the other sites' batches and delete the slices of lanes that they do not know. `recover` and `apply` come too late.

**Considered, and not built.** A cluster with nothing final could refuse probes that follow a newer version than its own, since `apply` then counts from the beginning. But that also stops every new cluster that is given old probe folders, and an `apply` of the unchanged file would not release them.
Refusing only batches with a slice for an unknown site is not enough: any other batch ends the time in which `apply` is dated back.

**Test.** `test_stale_founding_a_newer_sites_spool_is_kept`. `EmptyDisks.KeepANewerSitesSpoolIfEtcdSurvives` is its control.
