# ledger-10: a collector that thawed made an ended stream close its next run's spool

State: fixed.

A model tester found it, on real processes. The spool was acknowledged and thrown away.

**Cause.** An ended run speaks for the time in which it is heard ([history-7](history-7.md)), and a status was dated by when it was read. This one had lain in a frozen collector's socket.

**Fix.** It speaks no further than the run's start and the status's own count of seconds. A run's start and end are now the earliest that any collector gives, not the latest.

Dating every status that way was dropped: after a clock step a live probe would look silent, and stay retired.

**Test.** `Closing.AStatusThatWasHeldUpClosesNothingOfTheNextRun`. `Closing.AnEndedStreamHoldsUpNoRowWhileItsProbeStillRuns` now sends that count, as probes do.
