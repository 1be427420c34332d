# Input in groups

**Problem.** Outside judging, a collector's time went to wake-ups and messages, and little to bytes. With twelve collectors at `--sites 40 --fraction 0.05`,
the loops and their link threads took 2.65 cores and woke 34,000 times a second. A temporary count of what one collector received showed why.

All figures are from a shared 32-core virtual machine at a load average of 70 to 210, one run each. **The counts are sound. Cores are good to about 15%.**

| Messages a second | Before | First step (14db3422) | Also a longer wait before a sync (e3d99adc) |
|---|---|---|---|
| News of heads | 1,030, of 520 B | 660, of 283 B | 660 |
| Deliveries | 584 | 168 | 168 |
| Notices of holdings | 594 | 441, of which those from 9 of the 11 peers share a write | 353 |
| Queries and their answers | 336 | 442 | 439 |
| Beats | 188 | 199 | 195 |
| Cores of the loops and link threads | 2.65 | 1.70 | 1.61 |
| Their wake-ups a second | 33,900 | 12,000 | 10,900 |
| Cores of the disks' threads | 0.62 | 0.53 | 0.50 |

The last two columns also have the small changes below. The first step has five parts, which were **not measured apart**:

- Batches and statuses wait for a grid of 48 ms, in all four slots and not only in one.
- A peer gets one delivery for a group.
- Heads no longer go ahead of input on each of four connections, nor with an unchanged placement.
- A peer that shares no shard hears of holdings with the next other message.
- The thread for links is used from 42 probes a collector, and no longer from 128 probes in all.

**Holdings still go to every collector.** Telling only a shard's replicas would need receipts of their own, and `recover` and `apply` would have to ask for inventories.
The cost was the message and not its content: taking in holdings was about 0.07 of those cores.

## Which batches may wait

The slowest rows wait for the batch in which their loss wait ends, from their slowest probe. So such a batch waits only until 16 ms before the time by which seven in eight had come a second earlier.
Side by side with the build from before, which also lacks the same hour's changes to legs and the archive:

| Three collectors | Loop and disks, cores | Median to final, s | p99, s |
|---|---|---|---|
| `--sites 6 --fraction 0.5` | 0.254 to 0.228 | 1.391 to 1.422 | 2.464 to 2.464 |
| `--sites 8 --fraction 0.3` | 0.305 to 0.247 | 0.419 to 0.450 | 2.216 to 2.217 |

Where only about one row in a hundred has a loss, p99 is no slow row, and moves with the median: 2.146 to 2.195 s in one such run, and 1.621 to 1.662 in another.

## Small changes

| Change | Outcome |
|---|---|
| Prefetch all of a batch's flow keys before restoring any (kept) | Decoding fell from 20 to 13 millicores at `--scenario growth --sites 44 --fraction 0.016`. At `--sites 16 --fraction 0.6` it stayed at 17. |
| Look for another cluster's probes only if one may have been heard; ask a probe's socket for its queue seldom; let long time limits share wake-ups (kept) | Each is below the noise. |
| Read a small part once for all its shards, and keep it for 1.5 s (6c3b63d2, removed) | Reading and copying went from 82 to 78 millicores in the first of those loads, and from 119 to 126 in the second. It took about 45 MiB at 24 and 44 sites. |

## Not built

| Idea | Why not |
|---|---|
| Recycled segment files | Zeroing fresh pages took 0.24 cores at 1 M records/s in our first profile, and we nearly built on that. But nothing was turning final in that run, so input only grew. In the next it was under 0.01. |
| `O_DIRECT` | A failover reads seconds of input at once, which the page cache now serves. |
| TLS in the kernel, whose cipher may be quicker | This kernel has none. |
| Two copies of input | It slows every failover: see [collector-threads.md](collector-threads.md#what-is-left). |

## A quiet probe

Its capture thread woke for each of the writer's 100 writes a second, with cold caches. It now pauses for up to 32 ms, but never past the moment at which a batch can end (ce706602).
Side by side, at `--scenario growth --sites 16 --fraction 0.016`, 64 probes went from 1.01 cores to 0.77, and that thread's wake-ups from 102 a second to 41.

We wanted 50 ms. But a writer that finds the pipe full drops frames unseen. With tcpdump's default buffer, the pipe and that buffer outlast 32 ms at about 550,000 frames of 176 bytes a second, and 50 ms only at 350,000, which is under the reference load's.

## What is left

**The goal for twelve collectors is missed.** At 9fad07a0, with `--sites 40 --fraction 0.25` and disks in memory, three took 2.95 cores and twelve 5.74 in the same 10 s of a run, which is 1.9 times. The bench's own steady figures were 3.05 and 5.00.
Of the rise, 1.4 cores were in the loops, 0.9 in matching and 0.4 in reads. The second run's frames were up to 3.4 s late.

`--scenario backbone` ran with right answers at `--sites 40 --fraction 0.004`. At `--sites 100 --fraction 0.02`, or 216,000 records/s, matching took 7.2 of 10.3 cores on the busy machine, and some rows were not final when the bench gave up.

Most messages among twelve collectors are now news of heads and followers' queries, which go with commit rounds. A quiet probe's loop still wakes 44 times a second, and its disk thread 26.
A probe that captures from an interface does not pause.
