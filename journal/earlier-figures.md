# Figures from before 0.4.0

This is the record as it stood when 0.3.0 was released, with the goals, checks and commands of that time. A figure that names no release or
commit is 0.3.0's. [docs/performance.md](../docs/performance.md) has today's figures and goals. `mix.py` and the checker have changed since,
so the counts under "Right answers" cannot be compared with later ones.

The **reference load** is 40 sites and 160 probes at 400,000 packets/s each, sampled 1 in 16: 4 million records a second
over 500,000 flows, with report links of 5 to 300 ms, 50 readers and three collectors. The loss wait is 2 s. Every
`bench` run checks its rows against the truth; [emulator.md](../docs/emulator.md#the-benchmark) says how each figure is taken.

All machines are AMD EPYC virtual machines. **Idle** is one with 32 cores and nothing else on it. **Busy** has 32 newer cores,
shared with other work, where timings vary by a third. **Separate** is 8-core collectors with probes and readers on
further machines, as [promises.md](../docs/promises.md#on-separate-machines) describes. A figure is from one run unless it gives a range.

## The reference load

`sojourn bench --duration 200 --flow-seconds 1` on the idle machine, three runs of each release in turn, with 0.3.0 at d2a15fa. Generators make only
the packets that sampling keeps. Runs under 200 s flatter CPU and stored bytes, since roll-ups begin after 95 s.

| Measure | 0.3.0 | 0.2.0 | Goal |
|---|---|---|---|
| Wrong answers | None | None | None |
| Packets decided | 99.9992%, and all distinct ones | 99.9993% | 99.9% |
| Time to final, p99 | 2.35 to 2.36 s | The same | 3 s |
| Time to final, max | 2.92 to 2.97 s | 2.86 to 3.14 s | 10 s |
| Median with nothing unmatched and good clocks | 0.56 s | 0.58 to 0.59 s | 1 s |
| Wire bytes a record, with TLS, TCP and IP | 9.28 | 9.28 | 10 |
| Collectors' cores, steady | 4.0 to 4.2 | 4.3 to 4.5 | 3: **missed** |
| etcd's cores | 0.56 to 0.62 | 0.58 to 0.59 | |
| Largest collector | 611 to 667 MiB, still rising | 882 to 914 MiB | 1 GiB |
| Stored bytes a record, for one copy | 3.54 to 3.57 | 3.55 to 3.61 | 4 |
| Reading the matrix, p99, mostly from its cache | 5 to 6 ms | 5 to 6 ms | 50 ms |
| Reading the minute's worst 100 flows, slowest | 125 to 141 ms | 163 to 174 ms | 200 ms |
| Reading a site's last 5 s, p99 | 57 to 62 ms | 78 to 85 ms | |

These probes read streams. One on a hardware NIC [waits for the driver's drop count](../docs/capture-health.md), which adds 1 s by design.
That was not timed, and would **miss** both goals for time to final.

The baseline, commit 0e37a24, is the first that ran the whole job, and cannot carry the full load. So it is compared at a tenth, with
`sojourn bench --sites 4 --duration 12 --flow-seconds 3`, three runs of each in turn.

| At a tenth of the load | 0.3.0 | Baseline |
|---|---|---|
| Wrong answers | None | 14 to 22 |
| Packets decided | 99.999% | 72% |
| Time to final, p99 | 2.48 to 2.49 s | 2.70 to 2.74 s |
| Median with nothing unmatched | 0.47 to 0.48 s | 2.62 to 2.64 s |
| Wire bytes a record | 9.38 | 18.3 |
| Collectors' cores; largest collector | 0.44 to 0.47; 115 MiB | 1.18 to 1.42; 300 MiB |

## Reports on the link

| Busiest 100 ms of a site's link | Measured by | Goal |
|---|---|---|
| 0.91%, through a 30 s cut and a failover | A packet capture: `bench/report_rate.py --duration 85` | Under 1% |
| 0.89%, under faults, on 0.2.0 | The interface's counter, on separate machines | Under 1% |
| At least 0.89%, and 0.97 to 0.99% as read | The benchmark's relay, whose own stalls bunch bytes together | |

In the first, the link is shaped to 2 Gb/s. The delay that Sojourn measured across it had a median of 3 µs and a p99 of 5 to 7 µs,
in steady state and during catch-up alike.

## Faults at the reference load

### On one machine

`bench/machines/rehearse` at 6f8a4a7 on the busy machine, one run each. No row was wrong, and the readers' history had no violation.
**These times flatter:** report links have no delay or loss, disks are memory, and a power loss is only a kill.

| Fault | Time to final: p99, max | Goal |
|---|---|---|
| A collector and its etcd member killed | 2.5, 3.3 s | 5 s, 10 s |
| An emptied disk; a second fault during catch-up | 2.5, 3.4 s at worst | 10 s |
| A collector replaced; one probe dead | 2.5, 2.6 s at worst | 10 s |
| A collector frozen, then cut off from its peers | 3.1, 4.1 s. The cut-off one reached 1,215 MiB. | 10 s |
| All three killed | Live again in 4.1 s, backlog in 13 s | 10 s |
| One site, or ten, cut off for 30 s | Live again in 3.3 and 3.6 s, backlog in 27 and 28 s | 5 s, 60 s |
| Each collector's memory with ten cut off | 1.27, 1.21 and 1.31 times its level before | 1.25 times: **missed** |
| Memory as a probe returns with 6 hours of thin spool (`long_spool.py`) | 1.26 times, with nothing dropped | 1.25 times: **missed** |

### On separate machines, on 0.2.0

0.3.0 had not had these runs when it was released. They are `bench/machines/play.py`, with 0.1% loss on report links, one run each. No row was wrong, and no reader saw
a final row change. Times cover the 30 s after the fault, at whichever collector answered first. A single reader's worst under one
collector's fault was 8.3 s.

| Fault | Time to final: p99, max | Goal |
|---|---|---|
| None, at the 50 readers | 2.63, 3.3 s | 3 s |
| A collector and its etcd member killed | 3.2, 3.9 s | 5 s, 10 s |
| An emptied disk | 3.0, 3.8 s | 10 s |
| A frozen collector | 4.2, 5.3 s | 10 s |
| A collector cut off from its peers | 3.9, 5.3 s | 10 s |
| A slow disk | 3.6, 5.6 s | 10 s |
| A machine lost, and back empty after 47 s | 4.0, 5.0 s | 10 s |
| A second collector fails during the first one's catch-up | 4.6, 5.6 s | 10 s |
| One probe dead: other paths | 2.9, 4.2 s | Only its rows wait |
| One site, 300 ms away, cut off for 30 s | Live again in 6.9 s, backlog in 37 s; other paths 2.8 s | 5 s: **missed**; 60 s |
| Ten sites cut off for 30 s | Live again in 4.6 s, backlog in 30 s | 5 s, 60 s |
| Memory meanwhile, on the busiest collector | 1.254 times its level before the cut, and 1.11 times a calm run's peak | 1.25 times: **just missed** |
| All three collectors lose power | Live again in 8.1 s, backlog in 26 s. Two seconds just after the restart took up to 24 s. | 10 s: **missed** |

## Growth

On separate machines at 51988bd, one run each. [The journal](growth.md#where-it-stands) lists the runs. Later changes
to how shards move and how readers wait were not run at this size.

| Load | Result | Goal |
|---|---|---|
| 250 sites, 1,000 probes and 25 M records/s on twelve collectors, one of them killed | p99 3.3 s, max 4.1 s. The readers' history had no violation, but **the comparison with the truth did not finish**. | 3 s: **missed** |
| Sites carried with p99 within 5 s, by 3 and 12 collectors of 2 cores | 72 and 224: 3.1 times | 3.2 times: **missed** |

## Parts

| Measure | Result | Goal | Command | Machine |
|---|---|---|---|---|
| Probe, from a capture in memory, at e1e4ace | 17 to 22 M packets a CPU second, 7.2 to 7.3 times softflowd in three runs. 0.2.0 gave 6.2 to 7.8 beside it. | 8 times: **missed** | `build/bin/packets_bench` (needs `softflowd`) | Idle |
| The same with other framings | VLAN 7.2 times, MPLS 6.1, pcapng 5.5, whole frames 5.2, VXLAN 4.7 | | `packets_bench reference vlan`, and so on | Idle |
| `sojourn probe --read`, 4.5 M frames, until all is acknowledged, on 0.2.0 | 0.25 to 0.28 s on a fast link. 5 s at 2,000 Mb/s, where the budget binds. | | `bench/probe/read_file.py NETWORK PROBE FILE` | Idle |
| Probe, live at 400,000 frames/s, at e1e4ace | No drops. 8.7 to 9.4% of a core, and 32% in the kernel. | Under 10% | `unshare --net bench/probe/live.py` | Idle |
| Matcher, slices to rows, at 50fbe08 | 6.05 to 6.45 times DuckDB, with equal totals | 8 times: **missed** | `bench/matcher_vs_duckdb.py` (needs `duckdb`) | Idle |
| Wire bytes a record at 1 in 8, on 0.2.0 | 9.14, with nothing shed | Fits in 1% | `build/bin/records_bench reference 30 8` | Busy |
| A probe's restart with 6 hours of spool (10 GiB), on 0.1.0 | 21 ms with a warm cache, and 6 MiB | Nothing dropped | `build/bin/spool_bench DIR` | Busy |
| `analyze`, 8 captures of 3.6 GB in all, at 6173d7c | 0.6 to 0.8 s, or 1.3 to 1.5 s with 435,000 flow rows | | On `sojourn emulate captures --scenario reference --sites 2 --duration 10 --every-frame` | Idle |
| A collector's start, at 2dcea62 | 1.9 s with 2.2 GB of saved input, which it reads first | | | Separate |

## Stored results

`build/bin/archive_bench DIR --recorded-seconds 20 --seconds 600`, on one thread of the busy machine with a warm cache, on 0.2.0. No disk
here holds a day of the reference load, so the day is one quiet shard's (`--only-shard 23 --seconds 86400`, 7 GB in memory).
A cold disk was not measured.

| Read | Time | Goal for p99 |
|---|---|---|
| The matrix of 10 s, with no cache, at 04cff4b on the idle machine (`--recorded-seconds 10 --seconds 130`). Three collectors would each do a third. | 53 ms, and 54 to 87 ms for the slowest of 21 | 50 ms: **missed** on one thread |
| The last minute's worst 100 flows, by loss, variation and delay | 117, 83 and 23 ms | 200 ms |
| One flow's day, by minute | 17 ms | 1 s |
| One flow's day, by second | 620 ms, and 858 ms for the slowest of five | 1 s |
| Start-up with that day stored | 36 ms | |

`bench/api/time_routes.py` times every route on a running demo. At the reference load on the busy machine, a page of 10,000 rows
took 60 to 310 ms, a report 400 ms, and the metrics 10 ms. At 250 sites the slowest route took 1.1 s. Those are from 0.2.0.
The status waits for a fresh overview, and takes 50 ms.

## Other loads

The 12 s runs are three each, at 2ab21ff, and had no wrong answer.

| Load | Result | Command | Machine |
|---|---|---|---|
| A third of all traffic in one lane | p99 2.23 s; largest collector 793 to 802 MiB | `sojourn bench --scenario hot-lane --duration 12` | Idle |
| A scan of new flows | p99 2.5 s; 9.93 wire bytes a record; 3.55 stored over 300 s on 0.2.0 | `sojourn bench --scenario under-scan --sites 8 --duration 12` | Idle; busy |
| Mostly IPv6 | p99 2.5 s; 9.57 wire bytes a record; 3.97 stored over 300 s at 6633440 | `sojourn bench --scenario mostly-ipv6 --sites 8 --duration 12` | Idle; busy |
| 30 minutes at a twentieth of the load, on 0.2.0 | 119 to 125 MiB, then 132 to 138 after minute 20: **not quite flat** | `sojourn bench --sites 10 --fraction 0.2 --duration 1800` | Busy |
| Every frame, to 160 probes on one machine, for 10 minutes, on 0.2.0 | No drop and no wrong answer. p99 2.70 s, with frames up to 2.4 s late. Largest collector 1,013 MiB. | `sojourn bench --every-frame --duration 600` | Idle |

## Right answers

| Check | Wrong | Distinct packets decided |
|---|---|---|
| `sojourn scenarios --seeds 20`: 53 hostile cases at 1 in 1 and 1 in 16, 506 M packets | None | 99.9% or more in 80 of 106 lines |
| `scenarios/mix.py m 30000 --first 7000000`: three random faults at once, at 1 in 16, with a new seed for each thousand, at 6aa2010 | **39 of 30,000** mixes have a wrong row. In 21, a capture has no clock and no packet in common with the others. Most of the rest are identical packets. | |
| `build/bin/simulate --seeds 850001..853000` | None | |

With healthy taps two lines fall short, both at 1 in 16: `twins-without-clocks` decides 99.80% and `bare-captures` 99.89%. The rest
have unhealthy taps, or rewriting, which leaves the affected segments unknown. Very thin paths fall short too: with 0.1 or 0.3
samples a second and 2% loss, 99.65% and 99.85% are decided, since a lone loss there looks like rewriting. [matching.md](../docs/matching.md#limits) lists the cases that
can mislead, and [testing.md](../docs/testing.md) what the simulation leaves open.

## Where the missed goals stand

| Goal | Where the time goes | What to try next |
|---|---|---|
| Collector CPU | About 1.5 cores go with the number of lanes, probes and syncs, and the profile is flat ([journal](collector-threads.md#what-is-left)). | One clock solution for a lane's second; two copies of input in place of three |
| Matcher | Joining 29%, tallies 22%, rows 10%, rules 9%, decoding 7% ([journal](join.md)) | Groups that fit one cache line |
| Probe | The kernel's copy a fifth, and mispredicting the IP family 8% ([journal](packet-hash.md)) | A safe way to map a file |
| Growth | The event loop, of which coverage and surveys are nearly half ([journal](growth.md)) | Several loops, each with some shards |
| Memory in a catch-up | Tighter limits on waiting seconds did not lower the peak ([journal](catch-up-memory.md)) | A heap profile at the peak, at full size |

## 0.4.0

`sojourn bench --duration 150 --flow-seconds 1 --seed 57` on the idle machine, three runs of each release in turn. Generators make only the
packets that sampling keeps. Roll-ups begin after 95 s, and the goal for cores is set over 200 s, so these runs flatter CPU and stored bytes.

| Measure | 0.4.0, at 570bbb9 | 0.3.0, at 870588f | Goal |
|---|---|---|---|
| Wrong answers | None | None | None |
| Packets decided | 99.9992%, and all distinct ones | The same | 99.9% |
| Time to final, p99 | 2.34 to 2.35 s | 2.34 to 2.35 s | No worse |
| Time to final, max | 3.00 to 3.09 s | 2.94 to 3.06 s | 10 s |
| Median with nothing unmatched and good clocks | 0.56 to 0.59 s | 0.55 to 0.56 s | No worse: **just missed** |
| Collectors' cores, steady | 4.42 to 4.93 | 3.96 to 4.31 | 1.3: **missed** |
| etcd's cores, steady | 0.58 to 0.66 | 0.59 to 0.61 | 0.3: **missed** |
| All probes' cores, steady | 5.16 to 5.50 | 4.84 to 5.07 | |
| Largest collector | 719 to 757 MiB | 574 to 631 MiB | A budget of 1 GiB that nothing exceeds: **not built** |
| Wire bytes a record, with TLS, TCP and IP | 9.44 | 9.28 | 10 |
| Stored bytes a record, for one copy | 3.46 to 3.52 | 3.45 to 3.50 | 2: **missed** |
| Reports in a link's busiest 100 ms: at least; as the relay read them | 0.89%; 1.00 to 1.05% | 0.89%; 0.96 to 1.08% | Under 1%. The relay's stalls bunch bytes; `one-site`, below, meters a real link. |
| Reading the matrix, p99, mostly from its cache | 6 to 9 ms | 6 ms | |
| Reading the minute's worst 100 flows, slowest | 164 to 258 ms | 140 to 270 ms | 200 ms: **missed** in one run of each |
| Reading a site's last 5 s, p99 | 63 to 83 ms | 54 to 86 ms | |

By medians, 0.4.0's collectors take **12% more CPU and 17% more memory**, which had not levelled off. Its probes take 6% more CPU, on 5% more
generated frames. The host held back the most CPU in the first pair of runs, which gave the top of the ranges for cores and for the worst 100 flows.
Three pairs with `--duration 30 --seed 41`, at 3938e0e, agree: 4.27 to 4.47 cores against 3.77 to 4.01, and 711 to 726 MiB against 589 to 599.

Three pairs with `--duration 30 --seed 71` put a development build of 0.5.0 (b2f51f4) at 4.89 to 5.03 cores and 704 to 725 MiB, against 0.4.0's 4.27 to 4.59 and 647 to 660.

| Fresh mixes, as the rules for wrong rows were reworked | Wrong | Short |
|---|---|---|
| 0.4.0: 30,000 from 1000000 | 803 | 2,321 |
| a09d447: 6,000 | 11 | 202 |
| A later development build: 10,000 | 10 | 199 |
| 0b23a4a, with clock steps in the mixes: 30,000 | 40 | 1,038 |
| 90a884b, with about 30 of those 40 mended, and all packets made at 4,000 a second: 30,000 | 34 | 586 |

Mending causes took the count from 803 to about 40. Mending the rest one by one hardly moved it, since each fresh sweep draws on a long tail of
unlike causes. [The checker changed too](checker-changes.md). On 0.4.0, 2 of 2,920 runs of the named cases were wrong, and 3 of 20,500 simulation seeds failed.

## Not measured since

| Measure | Last result | Release | Machine | Goal |
|---|---|---|---|---|
| 250 sites, 1,000 probes and 25 M records/s, with one collector killed | Twelve collectors; p99 3.3 s. The comparison with the truth did not finish. | 0.2.0 | Separate | Six; p99 3 s |
| Collectors' cores for 250 sites at 400,000 records/s | 5.0 | 0.3.0 | Busy | 1.5 |
| Bytes a record between collectors; written to all disks; at 1 to 2 M records/s | 41 to 51; 68 to 85 | 0.3.0 | Busy | 20; 30 |
| Matcher, slices to rows | 6.05 to 6.45 times DuckDB | 0.3.0 | Idle | 10 times |
| `analyze` at 1 in 16 | 3.0 times softflowd | 0.3.0 | Not recorded | 6 times |
| A probe, live at 400,000 frames/s | No drops. 8.7 to 9.4% of a core, and 32% in the kernel. | 0.3.0 | Idle | |
| The matrix of 10 s, with no cache, on one thread | 53 ms | 0.3.0 | Idle | 50 ms |
| One flow's day, by second, with a warm cache | 620 ms | 0.2.0 | Busy | 1 s |

The goal of 25 M records/s from 1,250 sites was not tried.

## 0.5.0 and 0.6.0

### The reference load on 0.5.0 and 0.6.0

`sojourn bench --duration 100 --flow-seconds 1 --seed 83` on the idle machine, three runs of each release in turn. Generators make only the
packets that sampling keeps. Roll-ups begin after 95 s, and the goal for cores is set over 200 s, so these runs flatter CPU and stored bytes.

| Measure | 0.6.0, at f4fdee43 | 0.5.0 | Goal |
|---|---|---|---|
| Wrong answers | **One untrue reason**, in one of the three runs: [reference-reason](bugs/fixed/reference-reason.md) | None | None |
| Packets decided | 99.9994% | The same | 99.9% |
| Time to final, p99 | 2.37 s | 2.36 s | No worse |
| Time to final, max | 2.87 to 2.94 s | 2.86 to 2.93 s | 10 s |
| Median with nothing unmatched and good clocks | 0.61 s | 0.59 s | No worse: **missed** by 0.02 s |
| Collectors' cores, steady | 6.27 to 6.51 | 5.02 to 5.29 | 1.3: **missed** |
| etcd's cores, steady | 0.67 to 0.74 | 0.62 to 0.64 | 0.3: **missed** |
| All probes' cores, steady | 6.19 to 6.39 | 5.65 to 6.10 | |
| Largest collector | 781 to 800 MiB | 750 to 786 MiB | 1 GiB |
| Wire bytes a record, with TLS, TCP and IP | 9.79 | 9.67 | 10. A small probe's [witnesses](../docs/formats/batch.md#evidence) take it to about 190: a [known issue](../README.md#known-issues). |
| Stored bytes a record, for one copy | 3.37 to 3.42 | 3.32 to 3.38 | 2: **missed** |
| Reports in a link's busiest 100 ms: at least; as the relay read them | 0.88 to 0.89%; 1.03 to 1.05% | 0.89%; 1.02 to 1.17% | Under 1%. The relay's stalls bunch bytes; `one-site`, below, meters a real link. |
| Reading the matrix, p99, mostly from its cache | 8 to 13 ms | 6 to 10 ms | |
| Reading the minute's worst 100 flows, slowest | 0.50 to 0.55 s | 0.48 to 0.52 s | 200 ms: **missed** |
| Reading a site's last 5 s, p99 | 96 to 98 ms | 68 to 83 ms | |

The fixes cost the collectors about **23% more CPU** in those runs, and the probes 3%, by the medians.

The same comparison at 0cd6e41f ran on a host that kept the machine's cores waiting, above all in the first run of each release. There the collectors took **29% more**, and the probes 7%.
One of 0.6.0's three runs again had one untrue reason. The longest times to final were **11.5**, 3.5 and 2.9 s, against 7.3, 3.0 and 2.9 s for 0.5.0.

This is `sojourn bench --duration 30 --flow-seconds 1 --seed 8801` on the idle machine, three runs of each in turn. None had a wrong answer. The goal of 2.5 times fewer cores is **missed**.

| Measure | 9fad07a0 | 0.6.0 |
|---|---|---|
| Time to final: median; p99 | **0.75 to 0.80 s**; 2.35 to 2.36 s | 0.60 to 0.62 s; 2.34 to 2.35 s |
| Collectors' cores, steady | **5.49 to 5.99** | 5.48 to 5.80 |
| etcd's cores, steady | 0.41 to 0.44 | 0.63 to 0.67 |
| All probes' cores, steady | **6.18 to 6.44** | 5.69 to 5.92 |
| Largest collector; largest probe, MiB | 757 to 779; **64 to 65** | 733 to 748; 48 to 49 |
| Stored bytes a record | **3.57 to 3.60** | 2.96 to 3.02 |
| Reports in a link's busiest 100 ms: at least; as the relay read them | 0.88%; 1.02 to 1.06% | 0.88%; 1.01 to 1.19% |

These probes read streams. One on a hardware NIC [waits for the driver's drop count](../docs/capture-health.md), which adds 1 s by design. That was not timed.

### Faults on 0.5.0 and 0.6.0

On one machine, at 277cb644: `CORES=N DISK=8g bench/machines/rehearse OUT CASE`, one run each, with two of the 32 cores doing other work. No row differed from the truth.
The rig's generators and readers need about 15 cores of their own, or [their lateness counts as the cluster's](bugs/crowded-rehearsal.md).

| Case | Cores a collector | Live seconds' time to final, max | Also | Most memory, MiB |
|---|---|---|---|---|
| `second-fault` | 4 | 3.3 s | The returning collector's stream of all sites took **19 s** to catch up | **1,086** |
| `ten-sites` | 4 | 4.6 s | Live again in **6.3 s**, backlog in **65 s** | 963 |
| `ten-sites` | 5 | 7.9 s | Live again in **6.6 s**, backlog in 58 s. A few rows were **late** at single collectors. | **1,025** |
| `blackout` | 5 | 8.6 s | Live again in **8.9 s**, backlog in 58 s. Many rows were **late** at single collectors. | **1,036** |

A collector's peak memory [does not grow](bugs/K82.md) with an outage of 30 s or 5 minutes, at 12 sites.

The rest are cases of [`bench/machines/play.py`](../docs/promises.md#on-separate-machines) at 90a884b, a build of 0.5.0, one run each, on separate machines with 8 GiB disks.
Collectors are in one centre, or in three that are 70 ms apart. Sites are up to 300 ms away, and the far ones lose 0.1% of what they send.
Times are at whichever collector had the rows first: the worst for the 30 s after a fault, or the whole run where there is none. They leave out an outage's
own seconds, which are the backlog. The machines' traffic passes a tunnel that takes some of their cores, and their speed varies.

**No row differed from the truth, and no reader saw a final row change.** The goals are a max of 10 s, a p99 of 5 s with one collector lost,
live again in 5 s, a backlog final in 60 s, and at most 1,024 MiB a collector. Misses are in bold.

| Case | Centres | Time to final: p99, max | Also | Most memory, MiB |
|---|---|---|---|---|
| `calm` | 3 | 3.2, 4.6 s | | 845 |
| `kill`: a collector and its etcd member | 3 | 3.4, 4.6 s | | **1,051** |
| `freeze-and-cut`: one collector frozen, then another cut off from its peers | 3 | 4.7, 6.6 s | The worst reader waited 8.8 s | **1,362** |
| `disks`: one emptied, one slow | 3 | 3.9, 5.5 s | | **1,188** |
| `replace`: a power loss, and back at once with an empty disk | 3 | 4.0, 6.3 s | | **1,146** |
| `second-fault`, during a catch-up | 3 | 4.4, 5.4 s | The returning collector's stream of all sites took about **24 s** to catch up | **1,737** |
| `blackout`: all three lose power | 3 | 5.0, **17.4 s** | Live again in **10.3 s**, backlog in 39 s | **1,281** |
| `no-etcd`, for 25 s | 3 | 3.2, 3.9 s | Live again in 4.3 s, backlog in 37 s. Some of the backlog's rows reached one collector **over 1 s** after another. | **1,232** |
| `dead-probe` | 1 | 2.8, 3.4 s | Its rows were final 5.9 s after `retire` | 877 |
| `one-site`, 300 ms away, cut off for 30 s, then a collector killed | 1 | 3.0, 4.4 s | Live again in 5.0 s, backlog in 37 s. Reports took at most 0.89% of its link in any 100 ms. | **1,059** |
| `ten-sites`, cut off for 30 s | 1 | 4.0, 6.4 s | Live again in 4.3 s, backlog in 36 s | **1,059** |
| `ten-sites` | 3 | 6.0, 9.6 s | Live again in **5.6 s**, backlog in 47 s | **1,263** |
| `steady`: `ten-sites` without its fault | 3 | 3.2, 5.6 s | Catching up took **1.39 times** this memory, against a goal of 1.25 | 908 |
| `every-disk`, emptied in turn | 3 | 3.8, 5.2 s | | **1,275** |
| `stolen-cpu`: two collectors lose a third of their CPU | 3 | 4.8, 7.3 s | | **1,398** |
| `overload`: one core a collector for a minute | 1 | At least **57, 60 s** after it | All was final about **100 s** after it | **1,414** |

**The promise of 10 s is broken** for 17 groups of rows just after the restart in `blackout`, after `overload`, and at single collectors in `second-fault` and `no-etcd`.

`ten-sites` also filled those disks in 3 of 10 runs of other builds, with seconds of up to **38 s**. 0.6.0 [frees input sooner](bugs/fixed/K63.md), and has not been run on separate machines.
The journal has [every run](separate-machines.md#after-040-rows-stay-right-and-catching-up-is-slower) and [the causes](links-between-collectors.md).

## Between 0.7.0 and 0.8.0

Three runs of each commit in turn, on the idle machine. The calm case is `sojourn bench --duration 30 --flow-seconds 1 --seed 8431`. The faults are
`CORES=4 DISK=8g LINGER=45 bench/machines/rehearse OUT CASE`.

| Case | Measure | At 44d60321 | 0.7.0 |
|---|---|---|---|
| Calm | Time to final, p99 | 2.34 to 2.36 s | 2.33 to 2.35 s |
| | Worst time to final | 2.88 to 2.89 s | 2.86 to 2.90 s |
| | Largest collector | 784 to 833 MiB | 781 to 793 MiB |
| | Collectors' cores | 5.87 to 6.22 | 5.40 to 5.72 |
| | Probes' cores | 6.40 to 6.74 | 6.30 to 6.50 |
| | Wire bytes a record | **10.01** | 9.99 |
| `kill` | Worst time to final | 2.8 to 4.6 s | **12.2 to 37.1 s** |
| | Largest collector | 994 to 1,018 MiB | **1,245 to 1,420 MiB** |
| | Samples kept, at least | All | **A half** |
| | Packets decided | 99.9995% in two runs. **The third's comparison with the truth did not finish.** | **80.3%, 85.4%** and 99.9993% |
| | Runs that exited 0 | Those two | **None** |
| `ten-sites` | Other sites' worst time to final | 7.6 to 9.3 s | **62 to 65 s** |
| | Returning sites live again in | **4.8 to 5.5 s** | **13.8 to 18.7 s** |
| | Their backlog final in | 56.0 to 56.9 s | **At least 63 to 65 s** |
| | `late` | **3,925 to 5,558** | **687 to 5,229** |
| | `never_final` | 0 | **48,597 to 51,390** |
| | Largest collector | **1,156 to 1,192 MiB** | **1,080 to 1,114 MiB** |
| | Samples kept, at least | **A quarter** | **A half** |
| | Packets decided | **77.6 to 77.7%** | **The comparison did not finish** |
| | Runs that exited 0 | **None** | **None** |

Bold figures miss their goal. No comparison that finished found a wrong row. Calm collectors take about 5% more CPU, and `ten-sites` takes more memory and keeps fewer samples.

In one run of `bench/report_peak.py --duration 15`, a site's busiest 100 ms took 0.88% of its link by the kernel's stamps, where the bench's relay read 1.03%.

These ran on fresh seeds, each before the last few fixes:

| Check | Wrong | With false loss | Loss found |
|---|---|---|---|
| `scenarios/mix.py m 3000 --first 664000000 --detours 0.3` | **32** | **3** | 99.57% of what is owed. **564** of 62,616 paths fall short of their goals. |
| `scenarios/nat_mix.py`, 1,000 from 760000 | **2** | None | 99.966%, and all of it with `--no-nat` |
| `scenarios/group_mix.py`, 800 from 5000 | **206** | **10** | |
| `tests/system/random_ways.py 2500000 2000` | **2** | None, but **2** in another 2,000 | With named two-ended circuits, every drop was on its own step |
| `simulate --mode routes`, 1,000 from 550000000 | **16** | **2** | **10** more leave packets undecided |

### Other faults and loads

These are one run each at b2c32a82, on the idle machine. Faults had `CORES=4 DISK=8g`. The loads' commands are in `tests/known/test_lateness.py`, and the bench waited 100 s for their last rows.

| Case | Answers | Time | Largest collector, MiB |
|---|---|---|---|
| `blackout` | Right | No late row outside the outage. Live again in **8.3 s**, and the backlog final in **46.8 s**. | **1,127** |
| `second-fault` | Right | Final within 3.1 s, but the streams of restarted collectors were up to **39 s** behind | **1,102** |
| `no-etcd` | Right | No late row outside the outage. Live again in **6.7 s**, and the backlog final in 39 s. | **1,411** |
| `bench/machines/check-promises`, six cases | Right in five, each with **2 or 3** paths short. **One comparison did not finish.** | **10** late groups in `majority-lost`, and none in the others | 214 |
| 1,000 quiet probes | Right | Max **87 s** | **1,860** |
| One pair of sites at 4 M records/s | **Not checked** | **Some rows were not final** when the bench gave up | |
| Backbone, 0.5%, with a zone killed | **One false loss**, in a transit | p99 **28 s** | 877 |
| Backbone, 40 sites at 15% | **Three delays outside their bound**. A run at 44d60321 was right. | p99 **23 s** | 1,215 |
| Backbone, 100 sites at 2%, with all collectors stopped for 5 s | Right | p99 **17 s** | 560 |

## bb556e36 beside 0.8.0

"Today" is bb556e36, and 0.8.0 is d6d16959. Each ran three times in turn on the idle machine, with disks in memory. Three figures in a cell are the runs in order, and bold ones miss their goal.
Sections from [the reference load](../docs/performance.md#the-reference-load) on were measured on 0.7.0.

#### With no fault

The command is `bench/brief.py --flow-seconds 1 --patience 60`, with `--duration 30 --seed 70121` for the reference load.
The [backbone](../docs/emulator.md#the-benchmark) has `--duration 20 --scenario backbone --sites 40 --fraction F --seed 70123`. No run had a wrong answer, or a path short of its goals.

| Load | Measure | Today | 0.8.0 |
|---|---|---|---|
| Reference | Time to final, median | 2.25 to 2.52 s | 0.76 to 0.79 s |
| | p99 | 2.57, **3.95** and 2.56 s | 2.34 to 2.36 s |
| | Worst | 2.73, 4.60 and 2.76 s | 2.67 to 2.72 s |
| | Collectors' cores | **7.00 to 7.97** | **5.78 to 5.93** |
| | Largest collector | 894 to 943 MiB | 821 to 913 MiB |
| | Probes' cores | 7.74 to 8.77 | 6.55 to 6.61 |
| | Wire bytes a record | **10.28** | **10.02 to 10.03** |
| | Stored bytes a record | **3.74 to 3.96** | **3.56 to 3.62** |
| | Losses found, of those owed | All 1,673 | All 1,673 |
| Backbone at 0.1: 0.47 M records/s | Time to final, median | 2.20 s | 0.54 s |
| | p99 | 2.48 to 2.52 s | 2.31 to 2.33 s |
| | Worst | 3.27 to 3.44 s | 3.25 to 3.27 s |
| | Collectors' cores | 7.10 to 7.58 | 6.94 to 7.79 |
| | Largest collector | 455 to 474 MiB | 428 to 429 MiB |
| | Probes' cores | 2.39 to 2.49 | 1.94 to 2.18 |
| | Wire bytes a record | 25.7 | 24.2 |
| | Losses found, of those owed | All 275 | All 289 |
| Backbone at 0.125: 0.59 M records/s | Time to final, p99 | 2.6, **11.1** and **10.4** s | **11.0 to 12.4 s** |
| | Worst | 3.3, **15.2** and **13.1** s | **14.3 to 16.4 s** |
| | Collectors' cores | 8.1, 15.8 and 15.3 | 16.8 to 20.8 |
| | Largest collector | 506 to 821 MiB | 626 to 776 MiB |
| | Losses found, of those owed | All 332 | All 348 |

The median rose because a delay between sites [waits 2 s for word of a wrong clock](bugs/B141.md). The backbone's traffic is the same for both, but today's [checker](../docs/checker.md) owes 5% fewer of its losses.

The host kept the machine's cores waiting for 43 s in today's second run, and 4 s in the others. 0.8.0's second run had 40 s of that, and its reference load was no slower.

#### When ten sites return

`CORES=4 DISK=8g bench/machines/rehearse OUT ten-sites` cuts ten sites off for 30 s at the reference load. **Every run of both commits failed.**

| Measure | Today | 0.8.0 |
|---|---|---|
| Answers | Right in the second run. **The other two comparisons with the truth did not finish.** | Right in all three |
| Other sites' time to final at the first collector, p99 | 4.4, **14.2** and 6.0 s | 6.6, 5.5 and 4.1 s |
| Their worst | 5.4, **26.9** and 7.0 s | 9.7, 7.9 and 5.7 s |
| Returning sites live again in | **5.4 to 5.6 s** | **5.1 to 5.3 s** |
| Their backlog final in | **At least 65, 63.9 and at least 65 s** | 57.5, 58.2 and **at least 65** s |
| `late` | **7,109 to 10,236** | **4,529 to 13,257** |
| `backlog_late` | **7,646 to 10,660** | 0, 0 and **2,738** |
| `never_final` | **15,936**, 0 and **19,983** | 0, 0 and **7,311** |
| Each collector before the fault | 731 to 905 MiB | 693 to 820 MiB |
| Each collector at its peak | **1,133 to 1,391 MiB** | **1,055 to 1,238 MiB** |
| Samples kept, at least | All, **a quarter** and all | **A quarter, a quarter** and all |
| Packets decided | **77.6%** in the second run | **78.5%, 77.7%** and 99.9995% |

In both commits, the runs that kept all samples still had rows waiting when the readers stopped. Other faults were [last timed before 0.8.0](../docs/performance.md#not-measured-on-this-release).

## 111a8fa1: rows wait for etcd in a file, and the queue is not yet built

The same commands, with seeds 70221 and 70223, three runs each in turn with 0.8.0. Its `backbone` already had two declared groups, so that load differs from 0.8.0's.

| Measure | 111a8fa1 | 0.8.0 |
|---|---|---|
| Reference: collectors' cores; largest, MiB; p99, s | 7.98 to 8.66; 844 to 884; 2.85, 3.73 and 2.69 | 5.54 to 6.03; 803 to 830; 2.35 to 2.36 |
| Its wrong rows | 1, 12 and 3, all an untrue `offload`. 67b5da2a mended that. | None |
| Backbone at 0.1: p99, s | 12.7, 11.5 and 2.5 | 5.5, 2.2 and 2.3 |
| At 0.125 | 12.6 to 13.1 | 11.7 to 12.8 |
| `ten-sites`: peak, MiB; other sites' worst, s | 995 to 1,156; 10.2, 10.7 and 5.6 | 1,024 to 1,266; 16.4, 6.4 and 7.3 |
| Its `late`; wrong rows | 4,576 to 11,653; 22 and 45 of that kind, and one check unfinished | 2,655 to 6,231; none |
