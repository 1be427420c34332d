# Closing the wrong answers: before and after

Did recording facts, in place of guessing them, make fresh inputs come out right, and what did it cost? "Before" is 0.6.0, at 6e159774.
"After" is 2e9d69ca for the sweeps and 5f36c3b4 for the reference load. The loss rules and the checker both changed again later, so [the last section](#the-same-inputs-at-91d03b3b) repeats two sweeps.

False loss is far rarer, but not gone. Untrue reasons are commoner. Nearly all of the gain in wrong rows is in mixes with a tunnel or a failover.

## 3,000 fresh mixes

    scenarios/mix.py mixes 3000 --first 120000000 --detours 0.3
    sojourn scenarios mixes/*.toml --seeds 1 --one-in 0 --strict-seconds

Each build ran all 3,000 once, and was scored by its own checker. 0.6.0 has no `--strict-seconds`, and always scores that way. Both refused mix 120002703.
The checker at 2e9d69ca lacked the goal for copies, which 8cf6f2cf put back, so it may flatter the rows on goals and on what is owed.

| | Before | After |
|---|---|---|
| Mixes with false loss | 390 | 48 |
| Mixes with any wrong row | 409 | 76 |
| Wrong rows | 61,716 | 2,422 |
| Of those, false loss | 61,529 | 1,042 |
| Of those, an untrue reason | 162, in 16 mixes | **1,362, in 26 mixes** |
| Hidden losses, of 2.07 million owed (from rounded shares) | About 31,200 | About 17,800 |
| Mixes with a path short of its goals; such paths, of 62,892 | 196; 416 | 136; 364 |
| The 830 with a detour: mixes with false loss; with any wrong row; wrong rows | 387; 388; 61,541 | 46; 58; 2,136 |
| The 2,170 without: the same | 3; 21; 175 | 2; 18; **286** |

These mixes were wrong after. Add 120000000 to each number. Wrong rows are in brackets, and the 19 mixes in bold had none before.

| Kind | Mixes |
|---|---|
| `false_loss` | 3 (12), 106 (8), 131 (16), 170 (5), 296 (3), 303 (4), **305** (2), 406 (10), **416** (6), 440 (272), 464 (6), 516 (4), 616 (8), 709 (30), 741 (58), 805 (10), **892** (39), 897 (6), 960 (12), 971 (3), 1004 (33), 1219 (8), 1241 (8), 1389 (12), 1534 (16), 1605 (33), 1608 (3), 1621 (18), 1633 (1), 1955 (4), **1956** (26), 1992 (8), 1994 (22), 2041 (195), 2049 (5), 2309 (8), 2356 (1), 2359 (8), 2424 (6), 2461 (19), **2469** (4), **2657** (2), 2690 (12), 2817 (14), 2840 (16), 2863 (4), 2872 (30), 2965 (12) |
| `false_cause` | 209 (40), **254** (49), **310** (16), **328** (4), 440 (906), 487 (4), **627** (2), **726** (112), 805 (6), 1039 (2), 1075 (18), **1317** (4), 1335 (4), 1499 (2), **1536** (24), **1859** (1), **2207** (52), **2306** (4), 2359 (1), 2597 (6), **2641** (2), 2693 (51), **2712** (34), 2769 (4), 2776 (6), **2956** (8) |
| `false_duplicates` | 433 (5), 1586 (6), 2918 (3) |
| `missed_loss` | 2054 (2) |
| `delay_outside_bound` | 2799 (2) |

## The named scenarios at 16 sites

Each of the 74 files in `scenarios/cases` got `count = 16`, and the 66 with no rate of their own got `packets_per_second = 40000`. They ran with `--seeds 2 --one-in 16`, and strict seconds.
An earlier study found 15 of the 66 failing on 0.6.0. Its files and seeds were not at hand, and this run finds 12.

| | Before | After |
|---|---|---|
| Failing, of the 66; of all 74 | 12; 13 | 4; 4 |
| Rows with false loss | 12 | 0 |
| Wrong rows | 106 | **380** |
| Hidden losses, of 2.54 million owed (from rounded shares) | About 100 | **About 260** |
| Losses found in `plain` | 100% | 100% |

| Still failing | Before | After |
|---|---|---|
| `clock-contradicted` | 6 delays outside their bounds, and 9 untrue reasons | 6 such delays, **316 untrue reasons** such as `tap_missed_packets`, and **71 paths short** |
| `public-nat` | 2 paths short | 2 paths short, and **58 untrue reasons** such as `tap_silent` |
| `repeats-in-a-queue` | 3 paths short, and 1 untrue reason | 2 paths short |
| `retransmissions` | 2 paths short | 2 paths short |

These failed only before: `headers`, `heartbeats`, `late-packets`, `leaky-mirror`, `network-duplicates`, `oversubscribed-mirror`, `strays`, `torn-fragments` and `watch-list`.

## 2,000 fresh restores

`simulate --mode restore --seeds 120000000..120001999`, after only. Three seeds failed, none for a wrong, changed or missing row.

| Seed | Promise | What happened |
|---|---|---|
| 120000258 | `final_in_time` | Second 25 was first final at 53.2 s. The faults ended at 19.0 s. |
| 120000943 | `final_in_time` | Second 25 was first final at 40.4 s. The faults ended at 19.1 s. |
| 120000810 | `within_budget` | A site sent 12,544 bytes in 100 ms, which is 1.00% of its link. |

## The reference load

`sojourn bench --duration 200 --flow-seconds 1 --seed 83` on an idle 32-core AMD EPYC virtual machine, three runs of each build in turn, with no warm-up.
Flow rows were checked for the last second only. Each cell gives the runs in order.

| | Before | After |
|---|---|---|
| Wrong answers | None | None |
| Losses reported, of 400,556 | 395,624; 395,624; 395,626 | 395,626; 395,607; 395,610 |
| Collectors' cores, steady | 6.70; 6.35; 6.24 | 6.79; 6.58; 6.32 |
| Probes' cores, steady | 6.29; 6.08; 5.96 | 6.53; 6.37; 6.20 |
| etcd's cores, steady | 0.72; 0.68; 0.68 | 0.74; 0.72; 0.69 |
| Largest collector, MiB | 818; 804; 816 | 796; 848; 838 |
| Largest probe, MiB | 57; 56; 56 | **81; 79; 78** |
| Wire bytes a record | 9.77 in each | 9.68 in each |
| Stored bytes a record | 3.66; 3.67; 3.66 | 3.69; 3.60; 3.66 |
| Time to final, p99, s | 2.363; 2.371; 2.366 | 2.367; 2.373; 2.362 |
| Time to final, max, s | 2.93; 2.95; 3.02 | 3.06; 3.06; 3.00 |
| Reports in a link's busiest 100 ms, at least, % | 0.878; 0.888; 0.889 | 0.888 in each |
| The same, as the relay read them, % | 1.07; 1.05; 1.06 | **1.19; 1.34; 1.14** |

By the medians, collectors take 3.6% more CPU, which is within 0.6.0's own range, and probes 4.8% more, which is not. Both took more in every pair of runs.

## The same inputs at 91d03b3b

The reviews' fixes were made without these mixes, and the checker has its goal for copies again.

| | 0.6.0 | 91d03b3b |
|---|---|---|
| Of 3,000 mixes: with false loss; with any wrong row | 390; 409 | 50; 79 |
| Rows with false loss; with an untrue reason | 61,529; 162 | 1,116; **1,333** |
| Hidden losses (from rounded shares) | About 31,200 | About 13,500 |
| Mixes with a path short of its goals; such paths | 196; 416 | 185; **441** |
| Of 74 scenarios at 16 sites: failing; wrong rows; hidden losses | 13; 106; about 100 | 4; 73; about 16 |

The same four scenarios fail. `clock-contradicted` is back at 0.6.0's figures, and `public-nat` keeps its 58 untrue reasons.

The fixes took false loss from 11 mixes to 4 on the 400 that they were tuned to, and from 48 to 50 here. So they did not generalise: start from the classes in this list, not from its single mixes.

| Kind | Mixes, less 120000000 (wrong rows) |
|---|---|
| `false_loss` | 3 (12), 106 (4), 131 (8), 170 (5), 252 (21), 288 (6), 296 (5), 406 (10), 428 (3), 440 (270), 464 (6), 577 (3), 616 (8), 709 (30), 713 (2), 741 (65), 805 (10), 890 (164), 892 (39), 909 (4), 960 (12), 982 (7), 1004 (9), 1219 (8), 1241 (4), 1343 (22), 1396 (4), 1534 (16), 1605 (20), 1633 (3), 1868 (6), 1913 (4), 1945 (4), 1956 (20), 1992 (8), 1994 (22), 2041 (197), 2049 (2), 2071 (7), 2260 (2), 2309 (8), 2359 (4), 2424 (3), 2469 (8), 2556 (2), 2690 (12), 2817 (6), 2840 (11), 2863 (4), 2974 (6) |
| `false_cause` | 209 (40), 310 (86), 440 (906), 487 (24), 627 (2), 726 (112), 744 (2), 805 (6), 814 (3), 1039 (2), 1158 (22), 1335 (4), 1594 (16), 1773 (2), 1859 (1), 2020 (4), 2207 (8), 2306 (4), 2597 (6), 2641 (2), 2667 (4), 2693 (51), 2769 (8), 2776 (6), 2939 (4), 2956 (8) |
| `short_count` | 433 (1) |
| `false_duplicates` | 433 (4), 1586 (6), 2918 (3) |
| `missed_loss` | 2054 (2) |
| `delay_outside_bound` | 2799 (2) |

0.6.0 gets these right: 310, 428, 627, 726, 744, 892, 909, 1158, 1594, 1859, 1956, 2020, 2207, 2306, 2469, 2556, 2641, 2667, 2956.

## The same mixes at 71679a4c

These mixes guided the fixes in [whose-tunnel.md](whose-tunnel.md) and [untrue-reasons.md](untrue-reasons.md), so they are no longer fresh. The checker now also demands packets behind a NAT.

| | 0.6.0 | 91d03b3b | 71679a4c |
|---|---|---|---|
| Mixes with false loss; with any wrong row | 390; 409 | 50; 79 | 1; 26 |
| Rows with false loss; with an untrue reason | 61,529; 162 | 1,116; 1,333 | 4; **779** |
| Hidden losses (from rounded shares) | About 31,200 | About 13,500 | About 18,000 |
| Mixes with a path short of its goals; such paths | 196; 416 | 185; 441 | 196; **511** |

The last column counts each mix's rows under the kind of its first fault. The false loss is mix 1241, a limit. The other 25 mixes say `inconclusive`, which names no cause.
