# Seconds that starved

**Problem.** At the reference load on 2 cores a collector, `ten-sites` made seconds of sites that were never cut off take up to 100 s, while later ones took 4. In 0.6.0 none took over 6.5 s.

We made it small. `sojourn bench --sites 10 --fraction 0.4 --duration 62 --flow-seconds 1 --readers 3` ran on a busy 32-core machine. From about 10 s into the traffic, a script stopped and continued each collector to hold it to 0.135 cores, which is about three quarters of its calm use.

**Wrong guess.** We blamed the 15 s of calm that the backlog awaited after a thinning. Ending that (3d1796e6) changed nothing here: in a longer and tighter run the worst second took 74 s, against 71.

**Cause.** Early tries fill whatever time there is, so a busy collector stays 1 to 5 s late for ever, even after a thinning. Its scouts are late too, so every second with a loss waits for a review.
That second then had to be judged again, which only a collector with no late shard would do.

| Change, one run each beside the others | Worst time to final, s | In a second round |
|---|---|---|
| None | 51 | 51 |
| A: under strain, keep a live second's finding while its review is open, as for the backlog | | 43 |
| B: reviewed seconds go ahead of live ones | 45 | |
| B, and C: the backlog gets half a thread while a shard is late | 48 | |
| A, B and C | | 33 |
| With C even at a lag that can bring on a thinning: beside B; A; both | 48; not run; 20 | Not run; 46; 38 |

A kept finding that had gone out of date still went to the backlog. It now goes ahead too. With that, A, B and C are 0a957c32. These are three rounds of runs side by side, all with right answers:

| | Before | After | 0.6.0 |
|---|---|---|---|
| Time to final, p99, s | 52, 42, 44 | 12.3, 13.1, 12.7 | 8.3, 10.7, 9.4 |
| Worst, s | 55, 46, 48 | 15.4, 16.1, 15.7 | 9.3, 12.4, 10.6 |
| Packets decided | 85, 80, 86% | 88, 99.999, 99.999% | 99.999% |

So it is **still slower than 0.6.0**, and misses the 10 s. The checker counts a packet that thinning left out as undecided, which is why that share fell.

`simulate --mode overload --seeds 20` is as late as before. It is still the only late one of seeds 1 to 30, but their row groups that took over 5 s **rose from 1,793 to 2,358**.
A alone made seed 20's first late second take 18.2 s instead of 14.3. In that seed's recovery, answers to readers between collectors cost 4.7 times what they do in calm, and as much as all copies of input.

## One pair of sites at 4 million records a second

**This is not mended.** The load is [the pair](../docs/performance.md#growth) at `--fraction 20 --duration 50`. Its joins take about 100 MiB for each second of input.
A second of the backlog needs 600 MiB of them, and about 350 more while it is judged. So it cannot fit in 1 GiB beside live work until a lane can be judged in parts.

| Seen | Change |
|---|---|
| Probes sampled in full again 10 s after calm returned, and the overload came back before the backlog was done. | No step back until it is done (3d1796e6) |
| A collector that had given the shard up still held 500 MiB. | Threads free their scratch memory (d2f8e35c). In the one run after it, they held 240 to 460. |
| By reading the code, a query could judge one such second by itself. | It stops at 96 MiB of input (1b184a98). |
| Both standbys stepped in during one long job, and took 1 GiB each. Relief then moved the shard every 20 s. | Leaving a large shard alone (067c0c34) kept them under 100 MiB for 45 and 90 s. It lowered no peak for certain, and would keep the shard on a sick machine, so it is **removed**. |

| One run each | Largest collector, MiB | Frames late, s |
|---|---|---|
| Before | 1,904 | 0.6 |
| The first change | 2,094 | 0.3 |
| All four | 1,777 | 35 |
| And 0a957c32 | 2,228 | 28 |

None had all its rows final when the bench gave up, so none was checked. The last two ran at a load average over 100, and compare with nothing.

Two wastes showed, and are left. Above the budget, the backlog's joins are dropped after each job, which then reads 260 MB again to judge one second. And a live judge that lags holds up to 1,150 MiB.
