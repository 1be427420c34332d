# operator-6: A second restore from one backup reused heights

State: fixed.

A model tester found it, on real processes. A follower's cursor was accepted after the second restore, and it missed as many blocks as the
first restored cluster had made.

**Cause.** A restore turned counters back. Heads moved up by a constant from the backup's, the charter began again at version 1, and
placements, file versions and disks' generations at their first values. This is also the cause of [operator-2](operator-2.md),
[operator-3](operator-3.md) and [K4](../K4.md).

**Fix.** `charter/counters.h` takes all of them from the time of the `recover`. The first idea was 4 heights for each Unix second, which
fits under the old limit of 2^34. But a shard commits up to 33 blocks a second in a replay, so the first restored cluster could have outrun
that. Heights now count 40 a second from 2025, under a limit of 2^35. After 2045, or with a clock that is behind the backup, the old
constant skip applies. A cursor that still lies beyond a head, as one from another cluster does, is named in `unavailable`.

**Cost.** It trusts the collectors' clock. The first `apply` after such a `recover` gets the Unix time as its version. A cursor from another
cluster is named only until the new chains have passed it.

**Tests.** `Restore.ASecondOneFromTheSameBackupUsesNoHeightOrVersionAgain`, `Recovery.ACursorOfAnotherClusterIsNamed`.
