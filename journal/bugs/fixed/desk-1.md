# desk-1: A carrier's `outage_minutes` took in a whole maintenance window if another path blipped within it

State: fixed.

A model tester found it: 10 minutes for a true 5 s.

**Cause.** Every path of an incident was given the incident's whole time, and only then were its own windows taken out.

**Fix.** Each path of an incident keeps its own seconds, and `outage_minutes` is the union of those.

**Test.** `SlaReport.APathIsDownOnlyForItsOwnTimeWithinAnIncident`.
