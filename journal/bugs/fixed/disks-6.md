# disks-6: No shard moved while one collector's disk was full or dead

State: fixed.

Found by a model tester. `replace-collector` had moved nothing after 75 s.

**Cause.** Each of the bad disk's shards counted as a move under way, against a limit of 12.

**Fix.** A replica on a failing disk is no copy under way. It is the first to be replaced, and no shard moves to such a disk.

**Test.** `Balance.ShardsLeaveAFailingDiskAndNoneMovesToIt`.
