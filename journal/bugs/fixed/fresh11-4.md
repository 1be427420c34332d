# fresh11-4: `apply` of today's file before `recover` hid all spooled loss

State: fixed.

A model tester found it, on real processes. The cluster had been founded anew on an older file, and 228 of 228 spooled rows said `settings_differ`. It is the rest of [restorer-5](restorer-5.md).

**Cause.** A changed file still got a number from the time and was dated back, so the spools' version was older and unknown.

**Fix.** It is not dated back, as at c5c16b6f. The spools are judged under the file that the cluster was founded on.

**Failed attempt.** Dating it back under the number that the probes follow, as `recover` does, was [fresh14-2](fresh14-2.md). Nothing in a batch tells today's file from a change to it.

**Left.** As after a late `recover` ([stale-founding](stale-founding.md)), the spool of a site that the older file lacks is dropped, and named. By reading, other spools have the older file's carriers, and `settings_differ` where their probes or addresses differ.
Refusing `apply` until `recover` has run was not tried.

**Tests.** `EmptyDisks.JudgeTheSpoolsIfTodaysFileIsAppliedFirst`, `EmptyDisks.NameANewerSitesSpoolIfApplyComesFirst`. What is left: `test_fresh11_4_todays_file_that_is_applied_before_recover_keeps_a_newer_sites_spool`.

**Since [reigns](../../reigns.md).** No spool comes in before `recover`, which checks the file against the probes' digests and dates it back. An earlier `apply` makes no difference.
See `EmptyDisks.TodaysFileThatIsAppliedBeforeRecoverKeepsANewerSitesSpool`.
