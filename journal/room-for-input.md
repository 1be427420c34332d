# Room for input

## Results left none (stress-5)

The default cap gave results 80% of the room, whatever input needed. On a small disk that cap was never reached, and all
stopped. It now also leaves three times what 24 s of live input take, or that much and 8 GiB. The lower of two such spans
counts, since expiry cannot be undone and a burst must not cause it. Input that waits does not count either: history must not
expire for a dead probe.

The first version measured the young files. As the disk filled they were rewritten and no longer counted, so the cap rose just
when it was needed. It now counts what is appended, and stands still while input is refused.

## One dead probe filled the disks for all (B96)

Its lanes' input is kept for 6 hours. Once that filled the disks, unrelated paths stopped, with no warning.

| Option | Why not |
|---|---|
| Refuse only those lanes' parts | A part is a shard's, and one site's lanes are in most shards. A part that lacks a lane says that the tap saw nothing. |
| Sample those lanes less | It only slows the filling. |
| Only warn | Every path still stops if nobody acts. |

So the wait is cut short instead, by the rule that already ends it at 6 hours. When too few disks are clear of their reserve, the
oldest minute is given up every 10 s, until they are. The status foretells this from the growth of the last 30 s, and names the
silent probes.

**The price is real.** If the probe was only cut off, its spool for those seconds comes too late, and their rows stay unknown.
Before, nothing was lost so long as it came back within the other probes' 6 hours of spool, but nothing was measured meanwhile.
The newest 5 minutes are never given up, nor is anything that a probe in touch still offers, nor anything while etcd is away.
