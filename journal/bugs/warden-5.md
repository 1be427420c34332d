# warden-5: After 64 edits, a replay of earlier time was silently dropped

State: fixed.

Found by a model tester. The probes exited 0 with no warning, and there were no rows.

**Cause.** Seconds before the oldest version that is kept are never judged.

**Fix.** Such batches count as too late, like those for final seconds: the probe warns, and the status and metrics count them.

**What stays.** They still get no rows. The file of their time is gone, and another could name the wrong carrier.

**Test.** `Keeping.AReplayFromBeforeTheOldestVersionIsNamedAsTooLate`.
