# office-5: An `end_to_end` report counted a window as a breach, if the window named the far site

State: fixed.

A model tester found it, after [desk-7](desk-7.md) was called fixed.

**Cause.** A site with edges names no carrier in `end_to_end`, and its paths were left out only if the window named that site or none.

**Fix.** Its paths to and from the window's site are left out too. No cost.

**Test.** `SlaReport.AWindowAtOneSiteTakesEndToEndFromASiteWhoseEdgeNamesNoCarrier`.
