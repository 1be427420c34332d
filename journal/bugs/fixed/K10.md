# K10: bytes whose sync failed in a killed process passed for durable

State: fixed.

Found by the project's own reading of how Linux reports a failed sync. It turned out to be the cause of [K2](K2.md).

**Cause.** A failed sync is reported once. If the process is killed before it cuts those bytes off, or a start hears of it and then fails for another reason, the next start
syncs without error and lists the batch. The probe's resend was then acknowledged without a write, and a power loss left a hole.

**Fix.** Such a batch was never acknowledged, so its probe sends it again. A collector therefore marks the parts of any segment with no footer as unsure, and tells its peers.
They serve verdicts as before, but count towards an acknowledgement only once they have been written again. Copying those segments at each start would have done too, but costs up to 256 MiB of writing when a collector is most needed.

**Cost.** A resend after a restart is written twice. One more field between collectors.

**Test.** `Keeping.ABatchWhoseSyncFailedInAKilledProcessIsWrittenAgainBeforeItIsAcknowledged`.
