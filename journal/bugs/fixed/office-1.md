# office-1: 64 applies after a site was removed, its past breach turned `met`

State: fixed.

A model tester found it. The cluster keeps 64 versions of the network file, and a path that none of them had was held to the newest one's general thresholds.

**Fix.** If the period's file is gone, such a line is `inconclusive`, and `unavailable` says why. So is a watch's line, since its flows at the time are not known.

**Cost.** The breach cannot be shown again. Keep a report that matters, or make it within 64 applies.

**Test.** `SlaReport.APathWhoseNetworkFileIsGoneIsNotHeldToAnothersThresholds`.
