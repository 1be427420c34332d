# stress-2: pings that a new probe spools are `settings_differ`

State: fixed.

A model tester found it on real processes. It was new since 0.7.0, and failed `bench/machines/long_spool.py` with 36 untrue reasons.

**Cause.** A probe with no directory ran at level 1, which hashes ICMP errors otherwise. A record does not say whether it is an error or a ping, so all ICMP was in dispute.

| Option | Outcome |
|---|---|
| Start at level 2 | Not built. The spool would lack whatever level 3 adds, and the next level would bring the bug back. |
| Hash as the newest level does, and write level 1 | Not built. The spool would lack the listed pauses, so a flapping mirror would read as loss. |
| **Start at the newest, and let the link leave out what its own level lacks** | Kept. The script finds 14 of 14 lost pings. The six hours have 259,200 right rows, and all 10,128 losses. |

**Cost.** In a cluster at level 1 it is now the new probe's spooled ICMP that is in dispute. A probe that is given an older release before it has delivered that spool takes it for damage.

**Tests.** `OrdersTest.WhatIsSpooledBeforeAnyDirectoryHasAllThatTheClustersLevelAllows`, and the one after it.
