# Measuring 0.7.0's remaining goals on an idle machine

**Problem.** Faults at the reference load, 1,000 probes, the fast tap and long queries had been timed only on a crowded machine, or at a fraction of their size. Any miss could be blamed on the machine.

We ran them on an idle EPYC virtual machine with 32 cores, with 0.6.0 (6e159774) in turn where it can play the load. A fault case takes two to three minutes, so we chose more cases over repeats.
**Each fault figure is one run.** The fair runs found two regressions that the light ones had not: seconds are far later after a fault, and 1,000 probes do not settle on a full machine. The first was eased, and both remain.

## Faults

`CORES=2 DISK=8g bench/machines/rehearse OUT CASE`, with each release's own rig, and `LINGER` at 45, or at 100 for `blackout` and 90 for `ten-sites`. A collector shares its cores with its etcd member.
`zone` adds `ZONES=true COLLECTORS=6`. In 0.7.0's runs the whole machine was 46 to 72% busy, so the rig had room. No link's busiest 100 ms passed 17.6 Mb/s, of the 20 allowed.

Times are in seconds, at whichever collector had the rows first. In `ten-sites` they are for the paths that were not cut off, and in `blackout` they include the outage.
The readers stop 15 s after the traffic, which is 65 s after either outage. **So a backlog "final in 65 s" was not final.** "Left" is the count of `never_final`: groups of rows that a collector's stream still owed then.

| Case | Build | p50; p99; max | Live again | Backlog | Left | Peak MiB | Decided | Against the truth |
|---|---|---|---|---|---|---|---|---|
| `kill` | 0.6.0 | 5.6; 32; 38 | | | 1,242 | 1,004 | | Did not finish |
| `kill` | 949eaedc | 6.9; 47; 55 | | | 15,492 | 1,118 | | Did not finish |
| `zone` | 949eaedc | 2.0; 4.7; 5.0 | | | 0 | 798 | 95% | Right |
| `blackout` | 0.6.0 | 6.3; 73; 77 | 10.4 | Over 65 | 7,149 | 923 | 99.999% | Right |
| `blackout` | 949eaedc | 3.9; 74; 79 | 9.8 | Over 65 | 31,449 | 966 | 69% | Right |
| `ten-sites` | 0.6.0 | 2.6; 6.1; 6.5 | 6.9 | Over 65 | 5,691 | 905 | 99.999% | One untrue `inconclusive` |
| `ten-sites` | 949eaedc | 2.5; 88; 101 | 7.0 | Over 65 | 35,982 | 953 | 56% | Right |

The readers' histories had no violation but lateness. The worst time to final in each 5 s of traffic shows what changed:

    kill       0.6.0     3.9 4.1 5.5 7.5 10 38 34 29 24 19
               949eaedc  5.1 55 54 47 43 38 33 9.9 24 16
    blackout   0.6.0     3.5 3.4 77 74 69 62 7.6 8.5 9.9 11 11 11 10 9.9 8.8
               949eaedc  5.5 6.9 79 74 none 60 59 9.7 47 44 39 32 6.2 5.6 4.7
    ten-sites  0.6.0     2.8 3.3 3.1 3.2 3.0 2.9 3.0 3.3 2.9 4.2 4.9 5.2 5.5 5.6 6.0 6.4 6.3 6.5 6.1 5.5
               949eaedc  4.9 5.7 101 99 94 6.1 5.3 4.3 3.8 3.8 60 59 4.4 4.8 4.3 4.3 4.1 4.2 4.4 4.1

- **Three collectors of 2 cores are full before any fault.** The one that we looked at took 1.7 to 1.8 cores beside its etcd member, and 0.7.0's calm seconds already took 5 to 7 s. The goal assumed a record 2.5 times cheaper.
- **0.7.0 then samples less.** We infer that from the share decided, which counts a packet that thinning left out as undecided. The logs of later runs bore it out.
- **Seconds that had fallen behind waited while newer ones took 4 s.** We guessed that they sat in the backlog, which rests after a step of thinning. [Tracing them](starved-seconds.md) found a further cause.

### After the fixes

Two more builds were timed before they were rebased. **A** became 067c0c34, and catches up before it samples more again. **B** became 894bdb80, and also lets no old second wait for a late collector to be on time.
Neither has 1edfaf13, 72323ab0 or c9cebe84. `LINGER` was 40 to 110. On 4 cores the machine was 67 to 90% busy outside a blackout.

| Case | Cores | Build | p50; p99; max | Live again | Left | Peak MiB | Samples kept | Decided | Against the truth |
|---|---|---|---|---|---|---|---|---|---|
| `kill` | 4 | 0.6.0 | 0.95; 2.5; 2.7 | | 0 | 1,009 | All | 99.999% | Right, with one path short of its goals |
| `kill` | 4 | A | 1.9; 39; 44 | | 0 | 1,209 | 1 in 4 | | Did not finish |
| `kill` | 4 | B | 3.6; 13; 25 | | 0 | 1,391 | 1 in 4 | 79% | Right |
| `kill` | 2 | B | 8.6; 39; 47 | | 7,626 | 1,142 | 1 in 4 | 71% | Right |
| `zone` | 2 | B | 2.2; 4.6; 5.1 | | 0 | 788 | All | 99.999% | Right, with one path short of its goals |
| `ten-sites` | 2 | A | 3.0; 98; 108 | 7.8 | 38,130 | 944 | 1 in 16 | 47% | Right |
| `ten-sites` | 2 | B | 3.6; 7.5; 69 | 15.4 | 32,571 | 909 | 1 in 16 | 45% | Right |
| `ten-sites` | 4 | B | 1.7; 56; 64 | 15.5 | 35,913 | 1,021 | 1 in 2 | 79% | Right |
| `blackout` | 4 | A | 2.9; 73; 75 | 12.5 | 16,950 | 1,005 | 1 in 2 | 90% | Right |
| `blackout` | 2 | B | 3.1; 73; 80 | 10.7 | 26,475 | 968 | 1 in 8 | 57% | Right |

Again the only violations were of time. The worst of each 5 s:

    kill       4  A  2.6 2.6 4.6 44 43 38 28 4.5 4.4 4.4
               4  B  2.6 2.6 4.0 25 14 19 14 9.2 6.8 4.8
               2  B  5.0 6.9 47 41 43 39 29 24 20 19
    ten-sites  2  A  6.8 108 104 98 94 89 5.9 5.5 4.7 6.8 6.8 57 6.5 5.7 4.9 4.3 4.4 4.1 4.2 3.6
               2  B  5.2 5.5 6.8 7.6 7.1 5.9 4.9 4.5 4.5 69 63 55 49 45 44 39 6.0 5.4 5.2 5.2
               4  B  2.6 2.6 2.6 2.7 3.4 4.3 4.0 4.5 4.3 59 64 50 6.4 5.4 4.6 4.4 4.1 4.7 4.3 4.2
    blackout   4  A  2.5 2.6 75 74 69 64 52 6.7 6.2 5.8 6.0 5.8 5.3 4.3 4.1
               2  B  4.8 80 79 74 none 26 57 54 49 5.9 5.9 4.1 4.5 4.7 4.7

- **A wrong guess: 4 cores would be enough.** 0.6.0 ran `kill` just before B on the same machine, and its times did not move. In A, a survivor went from 1.9 cores to 3.4, and stayed there even with a quarter of the samples.
- **Start with memory.** In every `kill` of 0.7.0 both survivors passed the budget of 1,024 MiB, and `zone`, which keeps time, stays under 800. [Later runs](#the-causes) bore that out for `kill`, and not for `ten-sites`.
- **B mended the early seconds of `ten-sites`, and not those around the return.** Live again went from 7.8 s to 15.4 s, in one run each.

Before these, a trial build of 0.7.0 played `blackout` once, at half the load on 2 cores a collector. The machine was so busy that rows were late before the fault.
It was live again in **14 s**, with the backlog final in **66 s**, a worst time to final of **87 s**, and at most 815 MiB. Some rows were not final by the end, and the check did not finish.

### The causes

We gave 70e9fed2 a trace of each second, and switches that each turn one mechanism off. Neither is kept. For 2 GiB, add `--most-mib 2048` to the `case` command in `rehearse`.
Each row is one run with `CORES=4 DISK=8g`. `LINGER` was only 20 or 28, so **no check against the truth finished**. The kernel's cores are those of one collector after the kill.

| Case | GiB | Turned off | p50; p99; max | Live again | Left | Peak MiB | Samples kept | Kernel's cores |
|---|---|---|---|---|---|---|---|---|
| `kill` | 1 | Nothing | 10; 43; 55 | | 6,459 | 1,244 | 1 in 4 | 0.6 to 1.2 |
| `kill` | 2 | Nothing | 2.1; 4.3; **4.6** | | 0 | 1,269 | All | 0.4 |
| `kill` | 2 | Nothing | 0.93; 3.4; **3.7** | | 0 | 1,181 | All | Not read |
| `kill` | 1 | Turns | 4.1; 9.4; 10.6 | | 0 | 1,208 | 1 in 2 | 0.5 to 0.8 |
| `kill` | 1 | Turns, all but one purge a second, and the ban on huge pages | 4.4; 13; 17 | | 0 | 1,117 | 1 in 2 | 0.5 to 0.6 |
| `ten-sites` | 1 | Nothing | 1.5; 26; 65 | 6.9 | 61,752 | 1,094 | All | |
| `ten-sites` | 2 | Nothing | 1.3; 17; 56 | 9.8 | 64,092 | 1,353 | All | |
| `ten-sites` | 1 | Turns | 1.4; 17; 51 | 9.1 | 29,235 | 1,273 | 1 in 4 | |
| `ten-sites` | 2 | Word of late scouts | 1.3; 3.4; **4.2** | 4.9 | 50,844 | 1,412 | All | |

The host was busy at first. Our cores waited 289 s for it over the first two rows, 50 s over the fourth and fifth, and under 9 s in any other run. The first was late even before its fault, so it overstates the regression.
It also had **917 of `stream_skipped`**. A stream that ends over 10 s behind counts as that too, and we did not keep the record that would tell the two apart. All other violations were of time, and `kill` with 2 GiB had none.

**In `kill`, the survivors do not fit in 1 GiB, and saving memory takes the time that they need.**

- A survivor's live joins grow from 280 MiB to between 410 and 520. Within 5 s the process passes the 957 MiB at which joins are dropped, even in the run that never lagged.
- Up to 23 shards then [take turns](memory-budget.md), and read their input again each second. A turn ends only once its shard has caught up, so a late shard frees nothing. Their joins grew to 646 MiB.
- There is little time for that. In the slower run with 2 GiB, a survivor took 3.4 of its 4 cores and stayed 2 to 3 s behind.
- Thinning is a result. It began 10 s or more after the kill, so we were wrong to suspect that a failover's brief lag sets it off.

**In `ten-sites`, healthy paths wait for [late scouts](late-scouts.md), which 0.6.0 did not do.** Memory was a wrong guess here.
From the return on, the traced collector was up to 5 s behind, and its scouts were overdue most of the time. Every probe is then told, and any row with a missing packet waits until its seconds have been scouted.
Meanwhile the backlog got at most 0.3 of a thread for 30 s. By reading the code, its unread seconds count as unscouted, which would explain why the seconds around the return wait longest.

**We changed nothing.** Without turns, `kill` still missed the 10 s, thinned and passed its budget. Without word of late scouts, a leaky tap gives false loss.
Two things are left to try: make a survivor about 250 MiB smaller, and scout the seconds that hold up a review ahead of the rest of the backlog.

## 1,000 quiet probes

`bench/brief.py --scenario growth --fraction 0.016 --readers 10 --duration 30 --flow-seconds 1 --patience 90`, in this order. The machine was 85 to 92% busy.

| Seed | Build | Frames late, s | p50; p99; max, s | Collectors' cores | Probes' cores | MiB | Answers |
|---|---|---|---|---|---|---|---|
| 8411 | 0.6.0 | 2.4 | 11; 37; 40 | 5.51 | 14.9 | 1,826 | Right |
| 8411 | 383c5858 | 12.0 | 50; 76; 79 | 4.53 | 14.6 | 1,519 | Not checked |
| 8412 | 0.6.0 | 2.5 | 21; 45; 48 | 4.51 | 17.1 | 1,836 | Right |
| 8412 | 383c5858 | 15.8 | 49; 76; 79 | 4.67 | 15.2 | 1,540 | Not checked |
| 8413 | 0.6.0 | 2.0 | 11; 40; 43 | 5.26 | 15.1 | 1,908 | Right |
| 8413 | 383c5858 | 9.7 | 50; 86; 89 | 4.43 | 15.3 | 1,602 | Not checked |

The bench itself gave up on 0.7.0, with rows still provisional. An earlier run of 0.6.0 on another host kept up, with 8.4 cores for collectors, 13 for probes and a p99 of 3.6 s. So the load only just fits 32 cores, and fewer cores here are no gain.

In 0.7.0 the threads for handshakes took 0.8 cores in the second half of every run, and the relay did under half of its work in 0.6.0.
Our guess is that those threads, which give way to others, answer dials that the probes have already given up. We did not trace it.

## A fast tap

[The manual](../docs/performance.md#a-fast-tap) has the idle run. **We expected an idle machine to meet the goals that the busy one had nearly met. It was slower.**
Its kernel differs, and so may its processor and the host's other tenants. We did not find which matters.

| `bench/probe/fast` | Idle, at 383c5858 | Busy, at 949eaedc, with `--seconds 3` |
|---|---|---|
| Kernel ns at 64; 1,500; 9,000 bytes | 139; 150; 171 | 95; 101; 100 |
| The timing's own ns, already taken off | 59 to 66 | 67 to 79 |
| M frames/s by XDP; with no capture | 1.68 to 1.76; 2.08 to 2.32 | 1.68 to 1.95; 1.71 to 2.22 |
| Dropped by XDP; by AF_PACKET | 0; 0 | 0; 4,259 |
| CPU ns a frame; tcpdump's | 723; 1,306 | 228; 1,065 |
| Rings at 10 M/s, with no drop: ns a frame; the reader's longest pause | 72; 4 ms | 59; 29 ms |
| M frames/s read of 25 | 17.9 | 22.6 |

Idleness did end the drops and long pauses of [the earlier 30 s runs](xdp-capture.md#against-the-goals). The senders alone varied by 200 ns a frame, which is more than the 70 ns by which the goal beside tcpdump is missed.

## Long queries

[The manual](../docs/history.md#how-long-it-takes) has both sizes, from one run each. They held 6.5 and 26.7 million flow rows of `wan`, in 3.8 and 5.7 GB a collector.

- **Four times the flows cost a report 11 to 17% more,** and DuckDB 50 to 60% more: 0.39 to 0.62 s for a month, and 0.46 to 0.69 s for a year. The lead is under 2 at both sizes, and grows with the rows.
- **A minute's worst flows by loss take 0.20 to 0.23 s,** which is seven times as long as by delay, and eight times a whole day's. The size hardly matters. We did not profile it.

A trial on the busy machine, with `--small --flows 100 --runs 1`, had right answers and met every goal in seconds. It was twice as fast as DuckDB for only one of the 13 questions with a goal.
