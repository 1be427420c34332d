# Room for input

## Results left none (stress-5)

The default cap gave results 80% of the room, whatever input needed. On a small disk that cap was never reached, and all
stopped. It now also leaves three times what 24 s of live input take, or that much and 8 GiB. The lower of two such spans
counts, since expiry cannot be undone and a burst must not cause it. Input that waits does not count either: history must not
expire for a dead probe.

The first version measured the young files. As the disk filled they were rewritten and no longer counted, so the cap rose just
when it was needed. It now counts what is appended, and stands still while input is refused.

## One dead probe still fills the disks for all (B96)

Its lanes' input is kept for 6 hours. Once that filled the disks, unrelated paths stopped, with no warning.

| Option | Why not |
|---|---|
| Refuse only those lanes' parts | A part is a shard's, and one site's lanes are in most shards. A part that lacks a lane says that the tap saw nothing. |
| Sample those lanes less | It only slows the filling. |
| Cut the wait short | It was built, and taken out again. See below. |

So the status foretells it from the growth of the last 30 s, and names the silent probes, which `retire` then frees. If nobody
acts, every path still stops, and nothing is lost.

**Cutting the wait short** is in 3a7f35af. When too few disks were clear of their
reserve, it gave up the oldest minute every 10 s, by the rule that ends the wait at 6 hours, and always kept the newest 5 minutes.
With a site dead and the disks nearly full, the other path was on time in all of 80 looks over 400 simulated seconds.

But a collector cannot tell a dead probe from one that is cut off. That one's spool then comes too late, and rows that could
have been right stay unknown for good. `Keeping.ABacklogThatWaitsForAnotherLeavesRoomForThat` failed on just that. A fault may cost
time and never an answer, so the test stands. Only the operator knows that a probe is dead.
