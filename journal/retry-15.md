# retry-15: A carrier's own report named another carrier

State: fixed.

A model tester found it, in the fix of [desk-11](desk-11.md).

**Cause.** An incident has the carriers of the hours around it, and the report copied those though the path was the carrier's alone in the period.

**Fix.** The report names its own carrier.

**Left.** `/incidents` still gives such an incident both carriers, and lists it under neither alone.

**Test.** `SlaReport.APathIsTheCarriersByThePeriodAloneAndASharedOneDoesNotClearIt`.
