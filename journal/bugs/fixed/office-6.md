# office-6: Taking a host off a watch rewrote past reports

State: fixed.

A model tester found it, after [retry-8](retry-8.md) was called fixed: `breached` turned `met`.

**Cause.** A line took the watch's newest definition for the whole period.

**Fix.** Each part of the period is read with the definition of its time. This replaces retry-8's second reading. Only a watch that did not exist in the period takes its newest.

**Cost.** One query for each definition. Once seconds have expired, the parts meet at a whole minute or hour, which [watch-minute](watch-minute.md) deals with.

**Test.** `SlaReport.AWatchHasTheFlowsThatItHadAtTheTime`.
