# restorer-7: after a restore, the named hole got new final rows

State: fixed.

A model tester found it, on real processes. Probes that had lost their folders too were started after `recover`. Each second of their lane's hole turned final again, as `not_capturing`. It came with the fix for [steward-1](steward-1.md).

**Cause.** With no probe heard a hole is named but left open, for spools. `recover` moved the probes' terms back over it, so their new folders' gaps gave it rows.

**Fix.** Terms are not moved back at a site that has such a hole. Its open seconds are named already.

**Left.** The tester also saw a restored cluster of replays give blind rows to the time between replays. That was not looked into.

**Test.** `RestoredDisk.GivesNoRowsToTheHoleOfProbesThatReturnOnNewFolders`.
