# restorer-7: after a restore, the named hole got new final rows

State: fixed.

A model tester found it, on real processes. Probes that had lost their folders too were started after `recover`. Each second of their lane's hole turned final again, as `not_capturing`. It came with the fix for [steward-1](steward-1.md).

**Cause.** With no probe heard a hole is named but left open, for spools. `recover` moved the probes' terms back over it, so their new folders' gaps gave it rows.

**Fix.** At a site that has such a hole, terms are moved back only to its end ([fresh11-3](fresh11-3.md)). Its open seconds are named already.

**A lead.** The tester also saw a restored cluster of replays give blind rows to the time between two replays. Where that time is a named hole, this fix ended it.
Where etcd survived and nothing was lost, the rows remain, and are [as documented](../../../docs/cluster.md#replays): the same replays with no restore give them too, also at c5c16b6f.

**Test.** `RestoredDisk.GivesNoRowsToTheHoleOfProbesThatReturnOnNewFolders`.
