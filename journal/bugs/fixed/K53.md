# K53: a provisional second that was named in `unavailable` could take a loss back

State: fixed.

Found by the project's own runs.

**Cause.** A replica that may lack input, and a collector that cannot learn the newest heads, showed what they had and named the path. A packet that was lost in an earlier answer was then pending again.

**Fix.** Such rows are left out. The replica drops the lane's provisional seconds in which any collector may have shown losses. The collector drops rows that are undecided after their loss wait.
The simulation's checker no longer excuses less loss in a named lane, and also holds provisional rows to earlier final ones.

**Failed attempt.** Dropping every older provisional row while the heads are in doubt hid losses that a majority could vouch for, and failed `Faults.ACutOffCollectorNamesSecondsWhoseLossesOthersMayShow`.

**Cost.** With etcd and a collector both out of reach, rows with a missing packet are absent and named, where they were pending.

**Tests.** `Gathering.NorIsASecondWhoseLossesMayBeInThem` and `Faults.WithoutEtcdALossStaysWhileAProbesGapsAreInDoubt`, one for each half. With the collector's half undone, 300 seeds of the simulation still passed.
