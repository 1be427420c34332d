# Where a record's time goes in 0.7.0

**Problem.** A record cost about 1,400 ns at the reference load. The floor is about 60: 19 for TLS, 5 for TCP, 8 for disks, 5 for hashes, 9 to decode, 9 to join, and 6 to tally and encode.
The goal was 2.5 times fewer cores, and it is **missed**. Over 200 s, collectors take 5.9 to 6.2 cores against 0.6.0's 6.0 to 6.4, or about 1,500 ns a record. Fixes and features first [added over a third](yardsticks.md#the-cost-before-any-speed-work), and the speed work won about that back.

## Profile

`bench/profile_collectors.py` for 8 s of one run each at 82849fb1, with disks in memory, on 18 cores of a lightly used machine. All answers were right.
Each ran `sojourn bench --duration 24 --flow-seconds 1 --seed 7321`. The pair is two sites with 25,000 flows at `--fraction 1`, and the reference load's traffic, here five times over.

| ns a record | Floor | One pair, 0.99 M/s | `--sites 40 --fraction 0.25`, 1.0 M/s | `--scenario backbone --sites 40 --fraction 0.05`, 0.23 M/s |
|---|---|---|---|---|
| Joining | 9 | 190 | 370 | 2,850 |
| Twin and loss rules, tallying | 5 | 160 | 420 | 1,620 |
| Clocks | | Under 10 | 480 | 470 |
| Decoding | 9 | 20 | 120 | 340 |
| Blocks and the archive | 1 | 30 | 290 | 550 |
| TLS and hashes | 24 | 40 | 120 | 1,190 |
| Sockets and files | 13 | 50 | 220 | 1,830 |
| Wake-ups | | 40 | 320 | 3,280 |
| Allocator and fresh pages | | 100 | 250 | 1,230 |
| Containers, codec and libc | | 70 | 440 | 3,150 |
| Agenda, peers, API and the rest | | 20 | 240 | 1,870 |
| **All** | 60 | 730 | 3,270 | 18,400 |

- **Most of the cost goes with lanes and probes, not with records.** The same records cost 4.5 times as much in 780 lanes as in one.
- **The rules and joining are 25 times their floor even in one lane.** TLS and decoding there are about twice theirs.
- **Twelve collectors' loops take 2 to 2.6 cores** in each run of 40 sites or more, whatever the traffic.

## Each change alone

These are the entries' own figures. Their loads differ, so they do not add up.

| Change | Gain | Entry |
|---|---|---|
| Rules leave plain records alone, in 14 steps | 3,416 to 2,423 instructions a record. The entry has each step. | [cheaper-rules](cheaper-rules.md) |
| Watched packets are plain, measured with those steps | 3,016 to 942 ns a record, with a tenth watched | The same |
| Place a hop on true time only if that could help | 71 of the clocks' 992 M instructions | [cheaper-clocks](cheaper-clocks.md) |
| Leave a hop once a packet crossed it quickly | 27 M | The same |
| Search a hop from one end, and stop early | 151 M, before part was undone | The same |
| One clock graph for a lane's second | 41 M. Removed. | The same |
| Legs: tell twins apart | 2,046 to 1,225 ns a record | [legs-cost](legs-cost.md) |
| Legs: plain journeys | 1,225 to 455 ns | The same |
| Legs: remember waits; narrow a blind tap's reach; find a journey once | 3,104 to 2,032, 1,280 and 992 M instructions | The same |
| Legs: judge an unsettled `wan` once | 2,542 to 1,777 M | The same |
| Input in groups, in five parts not measured apart | Twelve collectors' loops and links, 2.65 to 1.70 cores | [input-in-groups](input-in-groups.md) |
| A longer wait before a sync | 1.70 to 1.61 cores | The same |
| A quiet probe pauses | 64 probes, 1.01 to 0.77 cores | The same |
| Only active lanes, measured with fuller blocks | 5,237 to 3,005 M instructions at 100 sites | [active-lanes](active-lanes.md) |
| Fuller blocks | etcd, 0.47 to 0.39 cores. The median time to final rises by about 0.1 s. | [fuller-blocks](fuller-blocks.md) |
| Whole huge pages | 3 to 5% of a collector's CPU, for more memory | [whole-huge-pages](whole-huge-pages.md) |
| Cheaper decoding | 3,794 to 3,736 M instructions | The same |
| Reviews read by key | Not measured at size | [bounded-reviews](bounded-reviews.md) |
| In a blind spell: sort only ties; enter plain packets in ledgers at once; keep those beside it plain | 656 to 158; 8,965 to 2,788; 4,128 to 2,423 M instructions | [cost-of-faults](cost-of-faults.md) |
| Shortcuts for long sums | A day's worst flows by loss, 496 to 11 ms | [long-sums](long-sums.md) |
| Weeks; then counts for rows not shown | A year's report, 4.55 to 1.12 and 0.86 CPU s | [long-queries](long-queries.md) |
| Dense minutes | 159 to 84 MB a minute, for twice the CPU to write | [dense-minutes](dense-minutes.md) |
| Capture by XDP | 0.9 to 1.05 M frames/s with drops, to 1.5 to 1.7 M with none | [xdp-capture](xdp-capture.md) |

## The backbone load on one machine

`TMPDIR=/dev/shm bench/brief.py --scenario backbone --duration 20 --flow-seconds 1 --patience 55`, with seeds 7311 to 7313, on an idle 32-core EPYC virtual machine.
All are one run at 82849fb1, but for the two rows at 0.02, which ran in turn.

| Sites, fraction | M records/s | Frames late, s | Machine busy | Collectors' cores; matching | p99, s | MiB | Answers |
|---|---|---|---|---|---|---|---|
| 400, 0.005 | 0.26 | 0.5 | 74% | 10.2; 4.7 | 2.3 | 344 | Right |
| The same, `--kill-zone-at 6` | 0.25 | 1.6 | 82% | 11.7; 8.0 | **20** | 474 | Right |
| 400, 0.01 | | | 86% | Not read; 8.1 | Did not finish | | Not checked |
| 400, 0.02 | 1.02 | 11 to 14 | 85 to 88% | 11.0 to 11.8; 5.9 to 6.7 | **36, 63, 18** | 509 to 563 | Not checked |
| The same at eca6168a | 1.02 | 10 to 14 | 85 to 87% | 10.6 to 11.9; 5.3 to 7.0 | **66, 19, 51** | 451 to 510 | The last had [258 missing rows](bugs/missing-rows-on-a-full-machine.md). The others were not checked. |
| 40, 0.15 | 0.70 | 0.2 | 80% | 18.3; 14.5 | **22** | 563 | Right |
| 40, 0.3 | 1.41 | 0.5 | 91% | 23.0; 19.2 | **48** | 627 | Not checked |

Our patience of 55 s was too short, and ended the runs that were not checked. Their times cover only the rows that had come.

With 400 sites, probes and the rig take 15 to 20 cores, so those runs mostly measure the machine. With 40 they take 4 to 6, and the limit is the product's.
**So we did not use separate machines.** At full size, 96 cores leave 1.9 µs for each of 50 M records. Matching alone took 6.9 µs in the calm profile above, and 21 at three times its traffic.
Fuller lanes should be cheaper, but these fell behind. We did not find out why. Judging late seconds again, as [after a stall](stalls.md), is our guess.

`ZONES=true COLLECTORS=12 CORES=0 bench/machines/rehearse OUT zone '--scenario backbone --sites 40 --fraction 0.01'` had right answers, no violation and a max of 3.1 s, so the rig can play it.

## Next

1. Profile `backbone` at 40 sites and 0.15. In the calm run, pairing across NAT and the ledgers lead matching.
2. Judge a lane's directions apart. One pair at 4 M records/s fills a thread, [falls further behind than in 0.6.0](../docs/performance.md#growth), and passes the memory budget.
3. Cut what a lane's second costs with few records, clocks first.
