# probes-11: An unreadable newest spool file stopped the probe from starting

State: fixed.

Found by a model tester. The probe exited 1 at every start.

**Cause.** `Spool::recover` returned the first I/O error.

**Fix.** Falling back to the ledger before would let the new run's opening gap cover the unread file, whose fault may pass. Waiting at the start would capture nothing meanwhile.
So the probe starts, and owes every slot from that file's first to its own first. They are read like any backlog ([probes-4](probes-4.md)). A file of a newer format is still refused.

**Cost.** The time between the two runs is then `spool_lost`, not `not_capturing`. A run with no frame is [unread-end](unread-end.md).

**Test.** `SpoolTest.StartsBesideAnUnreadableNewestFileAndSendsItOnceItReads`.
