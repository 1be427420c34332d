# desk-11: One packet on another carrier took an earlier outage out of a carrier's report, which turned `met`

State: fixed.

A model tester found it, with one packet in 6,000 that arrived at the far site's other hand-off.

**Causes.** Incidents are made from hours around the period, so a crossing outside the period took the outage from the carrier. And a total ignored the paths that it shares.

**Fix.** The period's own lines say which paths are the carrier's. A shared path that does not meet its thresholds makes the total `inconclusive`.

**Rejected.** Splitting sums by the carriers that each second crossed. Nothing arrives in an outage, so its seconds would always be charged to the first carrier alone.

**Left.** Rows do not say how many packets crossed. So one is enough to make the path shared, for any period that holds it.

**Test.** `SlaReport.APathIsTheCarriersByThePeriodAloneAndASharedOneDoesNotClearIt`.
