# warden-5: After 64 edits, a replay of earlier time was silently dropped

State: fixed.

Found by a model tester. The probes exited 0 with no warning, and there were no rows.

**Cause.** Seconds before the oldest version that is kept are never judged.

**Fix.** Such batches count as too late, like those for final seconds: the probe warns, and the status and metrics count them.

**No fix** for the rows. Only so many versions fit in the charter, and when the oldest goes nothing shows that a capture of its time is to come. Another version could name the wrong carrier.
Reports keep more versions, as differences, and judging by those would only move the limit. The probe now [exits with 1](B5.md), and `analyze` reads the capture. `TwoTruths.AVersionThatIsForgottenHasNoCaptureOfItsTimeOrOneToCome` builds both.

**Test.** `Keeping.AReplayFromBeforeTheOldestVersionIsNamedAsTooLate`.
