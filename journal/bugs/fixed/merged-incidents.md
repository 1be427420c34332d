# merged-incidents: One path's loss took in another site's

State: fixed.

A lead of a model tester: 50% loss on one path and 10% at an unrelated site gave "55% loss on 17 paths".

**Cause.** The site's paths to the first path's two ends made those look troubled, and its other paths passed for the whole carrier's.

**Fix.** Paths elsewhere that all share a site show no carrier's fault. A path that is unlike the worst one, and like a third site's others, goes with that site. No cost.

**Test.** `Incidents.OnePathsLossTakesInNoneOfAnotherSites`.
