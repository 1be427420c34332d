# steward-5: after every disk and etcd were lost with no backup, earlier time read as no traffic

State: open. It no longer reads as no traffic, but gets new final rows in place of a named hole.

A model tester found it, on real processes. `recover` exited 0 and named no hole. If the collectors started on an older network file, a newer site's spool was also thrown away.

**Cause.** Empty collectors on an empty etcd found a new cluster, which has no lost heights to write off.

**Mended in part.** [steward-1](steward-1.md)'s gap goes back to when the oldest heard probe's folder began. The earlier time is then unknown, with `never_reported`, or is named. A report over it is `inconclusive`.

**Left.** A reader who had those seconds as final gets other final rows for them. A write-off needs lost heights, and the new chain has none.

**Tests.** `Restore.WithNoBackupEarlierTimeIsNotTakenForNoTraffic`. What is left: `test_steward_5_time_before_a_total_loss_is_named_and_gets_no_new_rows`.
