# steward-1: after a restore with etcd surviving, seconds that had been waiting read as no traffic

State: fixed.

A model tester found it, on real processes. A probe had been down for 47 s when the disks were lost. A report over that time was `met` with 100% coverage.

**Cause.** Such seconds are left open, to get blind rows. But the ledger of gaps had gone with the disks, so each probe's term began after them.

**Fix.** If it writes anything off, or the ledger lacks a heard probe's opening, `recover` gives every probe a gap of one slot at the first final second. Its term begins there.

**Failed attempt.** Doing so only where reports that rows wait for are lost missed the case in which no row waits.

**Cost.** After such a `recover`, open seconds from before a probe's first report count against its coverage.

**Test.** `Restore.SecondsThatWaitedForADeadProbeAreNotTakenForNoTraffic`.
