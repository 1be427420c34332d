# office-12: A carrier's window counted as a breach on paths from a site with only an edge probe

State: fixed.

A model tester found it. Rows name no carrier if the near probe has none, and windows went by those names.

**Fix.** In a network with such a probe, a window takes every path of a site that only its carrier serves. No cost.

**Left.** Into a site with two carriers, nothing shows which one such a path's lost packets took, so they count.

**Test.** `SlaReport.AWindowTakesThePathFromAnEdgeIntoASiteThatOnlyItsCarrierServes`.
