# K8: `recover` closed more seconds than it had to

State: open.

The project's own runs found it. It is fixed in part.

**Fixed.** The hole ran on for 21 s after the last lost report, through every second that could read it. No such second can have been final.
If all of a shard's probes are heard, the hole now ends with that report, and later seconds are judged with the lost input as a gap.

**Left.** A second that may have been final is closed and named although its input is still on disk, and so is one that still waited for one
probe. Judging it again was tried earlier, and changed final rows ([recovery](recovery.md)). etcd keeps only the seconds in which anything
was final, not which parts.

**Tried.** With the span left open, the rows come back, and a follower gets them twice (`AfterTheNewestBlocks` fails both ways). No disk can tell whether they equal the old ones, since etcd has only the head's hash.
For seconds that still waited, etcd could keep each waiting lane's final segments beside the head. That was designed and not built: lost slots would have to be worked out by site too, and it helps only if the other site's input survives as well.

**Tests.** `Recovery.TheHoleEndsWithTheLostReportsIfEveryProbeIsHeard`. `tests/known/test_recovery_limits.py` shows what is left.
