# K4: etcd was lost along with every copy of the newest blocks

State: a limit.

The project's own runs found it. Final seconds were judged again, heights were reused, and followers got rows twice or missed some. It is
fixed wherever a witness is heard in time, and a follower is always told. For the rest two truths give the same input.

**Cause.** Nothing in the cluster remembered that it had gone further.

**Fix.** The probes do. If no collector has stayed up, `recover` waits up to 10 s for them before it rebuilds etcd. If they have had reports
acknowledged that no disk holds, at two looks 4 s apart, the disks went back, and it goes on as after a restore
([operator-6](fixed/operator-6.md)): the time is closed and named, and heights skip.

Skipping whenever no collector has stayed up was considered and dropped. That is also the state after a plain blackout with etcd lost, where
nothing is gone. Each skip leaves two pages a shard that are never sealed, and with no probe heard it would name all open time as lost, for
good.

If etcd is put back along with the disks, nothing looks lost to it and nobody runs `recover`. So collectors also give each probe a **milestone** once a second, the sum of all heights. Probes
keep the furthest in their spools, and return it. An etcd with fewer blocks was rolled back: commits stop, and `recover` skips heights if no collector has that many. It is sealed with the cluster's id, so that a probe cannot stop a
cluster by lying.

- A collector that starts takes etcd for current only once it has heard a peer that is up to date, or milestones from half of the probes that were at work, or for 8 s.
  It was thought that only input from a probe can take a chain far, but a reader or one block is enough (`restore` seed 62044083, and see [K6](fixed/K6.md)).
- When heights are skipped, `recover` also closes the seconds whose input the old disks had. A probe with an older backlog cannot show that those were final, and they were judged again.
  Seconds that are named and still open have no provisional rows.
- A cursor carries 16 bits of each block's hash, so a follower on another chain is told on every page, and is not moved on.

- If a witness is heard only after the wait, heights have been used again by then. `recover` keeps those blocks and skips on, and a follower whose cursor lay in the skipped heights missed them untold.
  The block after the skip now says that this happened, by the parent that it names, and such a follower is told to start again. `recover` knows it from the blocks that etcd has gained since the collector
  started, or, after another restart, from etcd having been trusted later than the newest lost report. Going by the trust alone told followers so where half of the probes had been heard and nothing committed.

**Why the rest has no fix.** Seconds are judged again if no witness is heard in time. If the probes' folders go back too, or all the newer blocks were made in the last second, the two truths are the same to the byte.
So is a batch that was saved and judged but whose receipt never came: its probe owes it, like any that it has spooled (`restore` seed 73000704).
In that seed's trace, second 9 is served as final at 10.5 s, while two collectors' syncs fail. Every batch of it is refused, since the copies are not confirmed in time, and the disks go back at 11.6 s.
`recover` closes all up to second 9. The probes then offer that second whole, as they would had it never been judged. Closing more would lose spooled seconds in every other restore.
Seed 82023371 is the same: with two of five collectors away, no batch after 10.5 s was acknowledged, and one shard that had its copies made second 11 final. So is 91000928.
Holding each row until its probes have confirmed their receipts would let a probe that dies stop rows whose input is safe. That was not built.
A witness that is away looks like a probe that has died, and beside a dead probe the other sites' rows are due in 10 s. A model tester's probes that were held back for 6 to 8 s are that case: waiting longer only moves its edge.
A backup of the first chain is then refused ([second-11](fixed/second-11.md)), so no second counts twice.

**Cost.** After all collectors have restarted with most probes away, the cluster is ready 8 s later. `recover` takes up to 10 s longer while some probe is not heard. Milestones take about 35 bytes a second on a probe's link.
A cursor grows by about 12 characters a shard.

**Tests.** `Rollback.*`, `Recovery.DisksThatGoBack*`, `SpoolTest.TheMilestoneOutlastsRunsThatWereGivenNone`, `Follower.IsToldOfAPlaceOnAnotherChainAndStaysThere`,
`test_a_follower_is_told_when_everything_was_put_back_with_no_witness_left`, and the simulation's `restore` mode, which now has faults before the loss, probes that restart and readers at any collector.
The two truths are in `Rollback.WithNoWitnessOnlyAFollowerCanTellAndItIsTold` and `TwoTruths.AWitnessThatIsAwayLooksLikeADeadProbe`.

**Since [reigns](../reigns.md).** A batch with no receipt was no case of two truths: its probe knew that it had sent it, and now records that. The limit is a rollback whose witnesses are all away or were put back too. The product takes that for a plain restart.
See `Rollback.WithNoWitnessOnlyAFollowerCanTellAndItIsTold`, `TwoTruths.AWitnessThatIsAwayLooksLikeADeadProbe`.
