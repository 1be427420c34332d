# K4: etcd was lost along with every copy of the newest blocks

State: open.

The project's own runs found it. Final seconds were judged again, heights were reused, and followers got rows twice or missed some. It is
fixed in part.

**Cause.** Nothing in the cluster remembered that it had gone further.

**Fix.** The probes do. If no collector has stayed up, `recover` waits up to 10 s for them before it rebuilds etcd. If they have had reports
acknowledged that no disk holds, at two looks 4 s apart, the disks went back, and it goes on as after a restore
([operator-6](operator-6.md)): the time is closed and named, and heights skip.

Skipping whenever no collector has stayed up was considered and dropped. That is also the state after a plain blackout with etcd lost, where
nothing is gone. Each skip leaves two pages a shard that are never sealed, and with no probe heard it would name all open time as lost, for
good.

If etcd is put back along with the disks, nothing looks lost to it and nobody runs `recover`. So collectors also give each probe a **milestone** once a second, the sum of all heights, and
probes return the furthest. An etcd with fewer blocks was rolled back: commits stop, and `recover` skips heights if no collector has that many. It is sealed with the cluster's id, so that a probe cannot stop a
cluster by lying. Holding commits after a start until a probe is heard was not needed, since only input from a probe can take a chain far.

**What is left.** If every probe has restarted too, or none is heard before the cluster has passed its old heights, no trace of the newer
blocks is in reach. A follower's cursor is then named while it lies beyond a head. Replays that were made
after the last backup go unnamed.

The same is left after a restore beside older disks, if a probe is unheard or its backlog reaches back past seconds that were final. Those
are named but stay open, and one whose input is still on a disk or in a spool is judged again. A trial of such restores in the simulation
([tools-8](tools-8.md)) streamed a second twice in 1 of 123 runs, so it was not kept. A status that lists every slot which the probe owes
would close the case of the backlog.

**Cost.** Such a `recover` takes up to 10 s longer while some probe is not heard. Milestones take about 35 bytes a second on a probe's link.

**Tests.** `Recovery.DisksThatGoBackWhileEtcdIsLostChangeNoRowAndRepeatNone`, `Recovery.DisksThatGoBackTogetherWithEtcdChangeNoRowAndRepeatNone`, `Forks.AMilestoneThatTheClusterDidNotMakeStopsNothing`.

`restore` seed 62044083, 1 of 2,100, shows one more case: a collector that restarted committed a block before it had heard a probe again, and after a power loss
that row was provisional and then written off. It was not traced further. `tests/known/test_closed_time.py` shows the case with no probe running.
