# retry-15: A carrier's own report named another carrier

State: fixed.

A model tester found it, in the fix of [desk-11](desk-11.md).

**Cause.** An incident has the carriers of the hours around it, and the report copied those though the path was the carrier's alone in the period.

**Fix.** An episode on such a path is asked about again, with two minutes on either side, and is its own carrier's if packets arrived then and none by another. The report names only its own carrier in any case.

**Cost.** One small query for each such episode. Beyond the 100 that lost most, once minutes have expired, or if so short a time shows no episode, an incident keeps the carriers of the hours around it.

**Tests.** `test_an_incident_has_the_carriers_of_its_own_time` and `SlaReport.APathIsTheCarriersByThePeriodAloneAndASharedOneDoesNotClearIt`.
