# Keeping huge pages whole

**Problem.** At the reference load collectors took about 6 cores, against a goal of 2.3. Outside judging, the profile was flat.
But `/proc/PID/smaps_rollup` showed that after 15 s only a tenth of a collector's heap was on huge pages, which we had [turned on to save CPU](allocator.md#huge-pages).
jemalloc returns freed pages after 5 s, and each return splits a huge page. The kernel joins them again at only 16 MiB in 10 s.

## Options

| Option | Outcome |
|---|---|
| **Keep freed pages, unless room is short or a peak has left many** | Kept. Near its budget a collector behaves as before. |
| Never return them, except at the budget's first mark | Not built. Spare pages would hide the room that queries and backlogs ask for. |
| Return only whole huge pages | Not built. jemalloc would forget the rest, and could not return it when room is short. |
| Larger thread caches too: `tcache_max:65536,tcache_nslots_large:6,cache_oblivious:false` | Not kept. They gain 1 to 2% for about 20 MiB, which the largest collector lacks. |
| The program's code on huge pages | No gain: 1% more CPU, which is within the noise. |
| ChaCha20 between collectors | Not built. `openssl speed` gave 4.0 GB/s twice, against 2.8 and 3.7 for AES-128-GCM. All of libcrypto is 4% of the profile. |

## Each alone

Each collector of one cluster got its own settings, at `--sites 14 --fraction 0.45` on a busy 32-core machine, where a heap is about 150 MiB.
One that kept its pages took 3% and 5% less CPU in two runs, by its share of the cluster's. The caches and the code each went round all three collectors.

These came with it. Instructions are Callgrind's, in millions, for `count_work` on the reference scenario at 14 sites and 0.35 of their traffic. All its counts were the same.

| Change | Before | After |
|---|---|---|
| New keys: their lists are found once a slice, and their sizes are constants | 77 | 48 |
| Flow numbers: several from one look at the stream | 37 | 25 |
| Places: one allocation | 32 | 25 |
| Traces: room is reserved, and there is no loop over single bits | 24 | 18 |
| A known custom is not counted again | 26 | 22 |
| All that collectors do | 3,794 | 3,736 |

Decoding mostly waits for memory. At the reference load its thread gained only about 5%, or 0.02 cores, beside the thread for collectors' links.

## At the reference load

`sojourn bench --duration 40 --flow-seconds 1 --seed 517`, in turn on an idle 32-core EPYC virtual machine. No run had a wrong answer.

| | 9fbbd766 | All that was kept | Also the larger caches |
|---|---|---|---|
| Collectors' cores, steady | 6.89, 6.17, 6.04 | 6.01, 5.90, 5.52 | 5.80, 5.37, 5.43 |
| Probes' cores, which show how the machine's speed drifted | 7.77, 7.16, 6.71 | 7.39, 7.37, 6.62 | 7.34, 6.66, 6.60 |
| Heap on huge pages | 6 to 12% | 97 to 98% | 97 to 98% |
| Largest collector, MiB | 814, 809, 789 | **838, 849, 904** | 864, 892, 907 |
| Time to final, p99, s | 2.42, 2.40, 2.39 | 2.40, 2.40, 2.38 | 2.40, 2.37, 2.38 |

The gain is 4% by the medians, and 8% beside the probes. In the last column the probes had the larger caches too.

**A wrong guess.** Our first profile had 40% in zeroing fresh huge pages. It was of a growing heap, on a shared machine that had fallen behind. In a smaller, steady run, faults and returns took under 2%.

## What is left

**The goal is missed.** In the median run, judging and encoding took 3.6 cores, the loop and API 0.54, collectors' links 0.45, reads 0.43, disks 0.41 and probes' links 0.34.

- With a budget of 1 GiB, pages go back from 910 MiB. The largest collector was still growing, so in a longer run it probably gets there, and loses its gain for some minutes. We did not run that, nor a failover at this load.
- A record is 9.8 bytes from its probe, but about 18 once its keys are restored. That is what crosses two links and three disks.
- Reading input back is about 3%. Keeping each shard's records in memory until they are read might save half of it, for about 20 MiB (estimates).
