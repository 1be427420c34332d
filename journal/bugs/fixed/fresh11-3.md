# fresh11-3: after a restore, a lane with no probe heard read as no traffic

State: fixed.

A model tester found it, on real processes. From `recover` on, the lane had no rows and was not named: for good, if its probes were retired or had lost their folders. The fix for [restorer-7](restorer-7.md) brought it back.

**Cause.** Probes beside an open hole were given no term at all.

**Fix.** Their term begins where that hole ends.

**Test.** `RestoredDisk.DoesNotTakeProbesThatAreStillAwayForNoTraffic`.
