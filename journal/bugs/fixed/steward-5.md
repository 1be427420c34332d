# steward-5: after every disk and etcd were lost with no backup, earlier time read as no traffic

State: fixed.

A model tester found it, on real processes. `recover` exited 0 and named no hole. For the newer site's spool, see [stale-founding](stale-founding.md).

**Cause.** Empty collectors on an empty etcd found a new cluster, which has no lost heights to write off.

**Fix.** `recover` sees that reports were acknowledged before a shard's first final second, and that the ledger has no trace of them. It skips versions and heights as after a restore,
and writes that time off, from when the oldest heard probe's folder began. The new cluster's own seconds are left alone.

**Failed attempts.** [steward-1](steward-1.md)'s gap alone gave those seconds new final rows, as unknown. Closing the whole span, as for a lost head, took 2 s that were only partly final.
Sparing what etcd lists as unfinished gave new rows to the last lost second. The tester's script showed both.

**Cost.** `recover` on a new cluster that was given old probe folders names their earlier time too. Until `recover`, nothing does.

**Tests.** `Restore.WithNoBackupEarlierTimeIsNamedAndGetsNoNewRows`, `EmptyDisks.NameTheLostTimeToItsEndAndNoneOfTheirOwn`.
