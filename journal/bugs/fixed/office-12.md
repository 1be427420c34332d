# office-12: A carrier's window counted as a breach on paths from a site with only an edge probe

State: fixed.

A model tester found it. Rows name no carrier if the near probe has none, and windows went by those names.

**Fix.** In a network with such a probe, a window takes every path of a site that only its carrier serves. No cost.

Into a site with two carriers, the minutes around the window now tell which one the path took: see [record-2](record-2.md).

**Test.** `SlaReport.AWindowTakesThePathFromAnEdgeIntoASiteThatOnlyItsCarrierServes`.
