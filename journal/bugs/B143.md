# B143: one carrier's fault that also hits shared paths is two incidents

State: open.

A model developer noted it in [third-sites](../third-sites.md), which says why a shared path does not simply join: the first carrier would be billed for another's fault at the same time. No other fix was tried.

**Test.** `Incidents.DISABLED_B143ACarriersOutageThatAlsoHitsASharedPathIsOne`.
