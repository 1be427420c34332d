# B64: incidents are missed, repeated or joined

State: fixed.

The project's own runs and a model tester found it: see [K50](K50.md) and [K51](../K51.md).

**Cause of one part.** Any burst of up to 40 losses passed for a glimpse of a long loss elsewhere, and enough of them made that loss the whole carrier's. That holds only on a thin path.

**Fix.** A burst is no such sign if the loss is far longer, and would have cost that path over 3 samples each second. With six long paths and six unrelated bursts, 0 of 1,200 are now taken in, where 714 were.
Six days of `incidents_bench`, at 2 to 100 samples a second and 0.1% to 2% of background loss, scored the same before and after.

**Then.** The answer names the paths that are too thin to judge ([the journal](../../incidents-that-say-what-they-lack.md)). On the day that this bug's test draws, every incident that is missed, mistimed or repeated hits such a path: `IncidentErrors.EveryIncidentOfADayOnThinPathsIsFoundOrItsPathIsNamed`.

**Left.** Bursts that share a site with a long loss between two sites still join it: 375 of 2,000. No rule separates those.

**Tests.** `IncidentErrors.NoMoreUnrelatedBurstsAreTakenIntoALongLossThanPublished`, and `tests/system/test_unjudged_paths.py`.
