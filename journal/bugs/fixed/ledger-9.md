# ledger-9: a replacement that was restarted before it reached a collector passed for a replay

State: fixed.

A model tester found it, on real processes. The fix for [probes-5](probes-5.md) caused it. The time since the old machine's death waited 6 hours.

**Cause.** A folder's age was taken from the first of its runs that was heard. Its first batches then looked older than the folder.

**Fix.** The first run's incarnation gives its start too, and the earlier counts. That also mends seed 61030440, in which a collector's fast clock made a replacement a replay.

**Tests.** `Closing/ClockAheadBy.AReplacementThatRestartedOutOfReachIsNoReplay`, `LeftToLiveRun.IsNothingIfOnlyACollectorsClockMakesTheNewFolderAReplay`.
