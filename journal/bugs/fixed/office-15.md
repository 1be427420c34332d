# office-15: After a site changed carrier, the old carrier's past breach on the way into it turned `met`

State: fixed.

A model tester found it, after [desk-12](desk-12.md) was called fixed.

**Cause.** A file counted as having a line's circuit if the source alone had the carrier.

**Fix.** A line of one carrier takes the newest file in which that carrier can also reach the far site. No cost.

**Test.** `SlaReport.ACircuitKeepsItsThresholdsWhenItsFarEndChangesCarrier`.
