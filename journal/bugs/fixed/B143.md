# B143: one carrier's fault that also hits shared paths is two incidents

State: fixed.

A model developer noted it in [third-sites](../../third-sites.md), which says why a shared path does not simply join: the first carrier would be billed for another's fault at the same time.

**Fix.** A shared path joins one carrier's proven outage if it crosses that carrier, shares one of its sites, and went down and came back within 3 s of it. Lines and outage minutes do not come from incidents, so nothing more is billed.

**Left.** Loss and delay are still two incidents. Red losing 5% on one path and Blue 5% on a shared one gives the same rows as one fault of Red's, and such overlaps are common: `Incidents.OneOnACarrierHoldsNoPathThatCrossesAnother`. A path also stays shared for 3 minutes after its last packet through a third site.

**Test.** `Incidents.ACarriersOutageThatAlsoHitsASharedPathIsOne`.
