# fresh8-5: an outage that lone tries followed had no outage minutes

State: fixed.

A model tester found it, on real processes. It was a regression of [auditor-3](auditor-3.md)'s fix: a path that was dead for an hour was one incident of "100% loss", with `outage_minutes` 0.

**Cause.** The tries now lay outside the outage. They passed for a burst of loss, which then explained the outage away.

**Fix.** Bursts are sought outside whole outages, as before. Only then is each cut down to its shown parts.

**Test.** `Incidents.LoneTriesAfterAnOutageNeitherStretchItNorMakeItABurst`.
