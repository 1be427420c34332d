# Where the time goes

The main job is to turn a second's packets into final rows. It never ends, so each second is one request, and its phases are timed from that second's end.

Figures that name no release are of eac0e200, on an idle 32-core EPYC virtual machine with disks in memory and no delay between collectors. Collectors, probes and the rig are processes on it.
The reference load is at full size. The backbone is at 40 sites and a tenth of their traffic, about 1% of the target, since it falls behind soon above that.
`bench/where_time_goes.py --seed 70112` gave the phases and the threads, in one run each. Its own reading adds load, and about 0.25 s to a row's time: the bench's own readers saw the times in the first table.

## Beside the limit

| Measure | Measured | Limit | How the limit was counted |
|---|---|---|---|
| Reference: time to final, typical | 2.25 to 2.28 s | About 2 s | A row between sites waits 2 s, for a lost packet or a third site's notice. Report links add 5 to 300 ms. |
| Its slowest 1% | 2.52 to 2.56 s | About 2.4 s | The wait, the slowest link, and one commit |
| Reference: collectors' cores for 4 M records/s | 6.40 to 6.86 | 0.25 | 61 ns a record for TLS, TCP, syncs, hashes, one join and one tally, each timed alone ([the roofline](roofline-0.7.md)). **27 times the limit.** |
| Backbone: cores for 0.47 M records/s | 7.36 | 0.03 | The same, with nothing for the fixed work of twelve collectors. **About 250 times the limit.** |

So the time to final is near its limit, and the CPU is not.

At the reference load, the largest collector took 857 to 880 MiB. 0.8.0, run in turn with it, took 5.66 to 6.24 cores and 799 to 889 MiB.
Three runs of `ten-sites` peaked at 1,304 to 1,371 MiB, with 1,336 to 14,161 `late`, and the other sites' worst time was 4.2 to 7.4 s. Two of them kept 1 sample in 4, and no wrong row was found.
[The manual](../docs/performance.md#today-beside-080) has the figures of a later commit, which takes more CPU.

## Phases

Seconds from the second's end until that share had finished.

| Load | Phase | Half | 90% | 99% | Last | Tail, from 90% |
|---|---|---|---|---|---|---|
| Reference | A probe's second is saved, as the status shows | 0.34 | 0.40 | 0.56 | 0.66 | 0.26 |
| | `egress` rows are final | 0.81 | 0.91 | 2.50 | 2.71 | 1.80 |
| | `wan` rows are final | 2.53 | 2.68 | 2.78 | 2.81 | 0.13 |
| Backbone | Saved | 0.17 | 0.24 | 0.31 | 0.32 | 0.08 |
| | `egress` | 0.56 | 3.20 | 5.44 | 8.09 | 4.89 |
| | `wan` | 3.44 | 5.41 | 7.19 | 8.09 | 2.68 |

That backbone run was slower than one of 20 s with another seed and no extra reader, whose p99 was 2.46 s. At an eighth of the traffic the p99 was 5.5 s, and at 0.15 it was 20 s. The load is at the edge.

## What the collectors did

Threads' worth of time, over all collectors, from the kernel's counters. Whatever is left of a thread's time, it waited for input. The phases overlap, so these are for the whole steady state and not only up to the 90%.

| Load | Threads | Count | Computing | In the kernel, mostly sending and writing | Ready, with no core | Waiting for a disk |
|---|---|---|---|---|---|---|
| Reference | Judging and blocks | 30 | **4.39** | 0.19 | 4.46 | 0 |
| | Main loops | 3 | 0.34 | 0.09 | 0.71 | 0 |
| | Reads | 17 | 0.39 | 0.04 | 0.30 | 0 |
| | Links between collectors | 3 | 0.27 | 0.17 | 0.40 | 0 |
| | Disks | 15 | 0.16 | 0.20 | 0.25 | 0 |
| | Links to probes | 3 | 0.22 | 0.10 | 0.16 | 0 |
| Backbone | Judging and blocks | 118 | **8.06** | 0.26 | 2.28 | 0 |
| | Main loops | 12 | 1.35 | 0.79 | 1.47 | 0 |
| | Reads | 85 | 0.41 | 0.12 | 1.14 | 0 |
| | Disks | 32 | 0.20 | 0.13 | 0.24 | 0 |
| | Links to probes | 12 | 0.20 | 0.04 | 0.28 | 0 |

Disks are memory here, so their column says nothing of real ones.

## Why the last were last

| Load | The last tenth of `wan` rows | All rows | Reading |
|---|---|---|---|
| Reference | 19% lack packets; 353 samples a row | 18%; 320 | Nothing sets them apart. All wait the same 2 s, and are then judged in one burst: judging threads are ready with no core for as long as they run, on a machine that the rig shares. The last `egress` rows take the loss wait. |
| Backbone | 18% lack packets; 188 samples a row | 12%; 147 | Their own work differs little, and even `egress` rows are late. So they wait for others. We infer that these are the other lanes of a shard whose one job is long, and the reviews that wait for its scouts. |

## What follows

The machines are busy, and two thirds of that is judging. So give each less to do: join a record once, and let rules read only what is not plain. The backbone's tail needs a lane to be the unit of work, and scouts that do not queue behind verdicts.
