# fresh8-1: A subnet's outage behind a second edge probe was listed twice

State: fixed.

A model tester found it. It was a regression of [auditor-1](auditor-1.md)'s fix.

**Fix.** A part of the same time with half of the lost samples now explains it, whatever its share.

**Test.** `Incidents.ATunnelsTroubleIsLeftOutOnlyIfAnotherSegmentsCouldBeAllOfIt`.
