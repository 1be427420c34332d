# judge-5: a sampled path that was dead for 30 minutes was an incident of about one

State: fixed.

A model tester found it, on real processes. It was a regression of [auditor-3](auditor-3.md)'s fix.

**Cause.** Once senders had backed off, minutes lay between lost samples. They passed for time that nobody saw, though unsampled packets vanished throughout.

**Fix.** Seconds whose packets vanished carry an outage on to its next lost sample, as failed ones do, if at most 120 s of silence lie between them. Since [fresh12-3](fresh12-3.md) and [fresh15-3](fresh15-3.md) they must also be one second in 15.
The incident still ends at its last lost sample unless a delivery follows within 120 s. In three runs it covered 1,322, 1,413 and 1,800 s.

**Test.** `Timeline.PacketsThatVanishShowAnOutageFromOneLostSampleToTheNext`.
