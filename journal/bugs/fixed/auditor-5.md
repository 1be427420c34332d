# auditor-5: One path's long trouble took in brief ones at two other sites

State: fixed.

A model tester found it. [merged-incidents](merged-incidents.md) had mended it for one other site.

**Cause.** Any episodes elsewhere within its time passed for signs that the whole carrier had failed.

**Fix.** A sign must be like the worst path's trouble, or be a small burst during its loss that its site's other paths do not share.

**Cost.** 18 made-up days have the same scores as before. On one with 2% background loss (`incidents_bench 28 12 10 0.02`), a false day-long incident no longer takes in a chance outage of 2 s and a burst, so those are listed too.

**Left.** Three small bursts on unrelated single paths, during a long loss on a path whose sites have others, still look like a carrier's loss on thin paths.

**Two tries at that, both undone.** The first took a burst for a sign only if its path is too thin to have shown the whole loss. The case still failed, since its long loss joins three sites and so is the carrier's without any sign.
The second also kept such bursts out of a carrier's incident, and passed. Of 24 made-up days, 22 scored the same, one found a fault more, and `incidents_bench 3 12 10 0.02` had 5 repeats for 2. That was no clear gain.

**Test.** `Incidents.OnePathsLongTroubleTakesInNoBriefOnesAtOtherSites`. What is left: `test_auditor_5_one_paths_long_loss_takes_in_no_small_bursts_of_other_paths`.

**How it ended.** No rule separates the case that was left, so docs/incidents.md publishes its rate: 0 to 60% of unrelated bursts are taken in, by the number of paths. `IncidentErrors.NoMoreUnrelatedBurstsAreTakenIntoALongLossThanPublished` holds it. A report's `outage_minutes` no longer depends on grouping.

**The rest.** Those bursts were on busy paths, which would have shown the whole loss. They are now incidents of their own: none of 6,000 is taken in, from 375 ([the journal](../../final-figures-that-stay.md)). The test is now `IncidentErrors.ALongLossTakesInNoBurstOfABusyPathThatWasOtherwiseClean`.
