# Faults on separate machines

**Problem.** The simulation and the one-machine tests check safety at a small load, and were written beside the code.
Whether the promises hold at the reference load, on machines that fail separately, was unknown. This check was made
without writing any of the cluster's code. [docs/promises.md](../docs/promises.md) lists the promises and the method.

## The set-up

Three collectors, each with its etcd member on an 8-core AMD EPYC virtual machine. One 8-core machine for 50 readers and
the history. Five or more for the 160 probes, at round trips of 5, 80, 160 and 300 ms with 0.1% loss each way. The load is
`reference`, seed 1, with only the kept packets generated. Up to three such rigs ran side by side.

- The machines' network is a tunnel that takes 1 to 1.7 of a collector's 8 cores, and carries about 1.5 Gb/s. Its packets
  are up to 60,000 bytes, so header costs and the harm of loss are understated.
- Speed varies between machines, and most cases ran once. Read the figures as what happened, not as a distribution.
- Flow rows are compared with the truth for the last 2 s of a run, and path rows throughout.

## What we chose

| Question | Options | Choice |
|---|---|---|
| What judges the readers' record | The emulator's checker, or a second program | Both. The emulator's readers leave a failing collector, which is just the one whose answers need checking. Ours stay. |
| How much to record | Every row, or five sites | Five sites' rows, as digests: about 2 million rows a run. Reading all 12,000 path rows a second from each collector would have been a larger load than the 50 readers. |
| How to know that acknowledged batches survive | Log acknowledgements, or compare with the truth | The truth. A probe drops what is acknowledged, so a lost batch shows as a short or missing row. |

The history's rules against taking back a loss are nearly idle here, because provisional rows show no loss while etcd is up.

## Before 0.1.0: faults cost no right answer that we saw, but several made the cluster collapse

Without faults the first run sustained the full load. We expected a kill to be as dull, since two collectors have 16
cores and the load needs 8. Instead the survivors never recovered. It was the same each time: a short overload made the
event loop late, lateness was treated as failure, and the response to failure added load.

| Commit | Faults | Outcome | Cause, and what changed |
|---|---|---|---|
| 7e68378 | None | p99 3.15 s, 9.7 cores. One packet falsely called a duplicate. | Identical packets at a site with no clock, mostly in the last second of traffic. It came back at b84b44c and f94946f, and not in the runs since 0466dae. |
| 24534d3 | Kill | **Collapse.** Full disks then made it permanent. | The survivors called each other unreachable 80 times and refused reports, which were resent. |
| 5a2c079 | Kill | p99 3.5 s, max 5.1 s. Six false duplicates. | Only TLS and matching had become cheaper, so the collapse was merely out of reach. |
| 82141ee | Freeze, then cut off from peers | **Collapse**, which outlived the fault | Refusals left holes in every probe's slots, and surveying them took 47% of the loop. |
| 86a32ba | One site cut off | Live in 3.5 s, backlog in 30 s | |
| 86a32ba | Power loss, then an emptied disk | **Collapse** | As above, though starved generators also sent bursts. 5b26105 stopped refusing for mere slowness. |
| c2d2487 | Kill, then power loss during catch-up | Max 7.3 s | |
| c2d2487 | Freeze, cut off from peers, slow disk | **15.1 s** after the heal | The returning collector took its shards back before it had their input. 4d68e4b makes it wait. |
| 6da0d15 | Ten sites cut off | **Collapse** on their return | Refused probes redialled, and handshakes took 30% of the loop. |
| 6da0d15 | Emptied disk, then power loss on all three | **Collapse** | Copying to the newcomer overloaded the other two. 87894ea sheds backlog and repair first. |
| 9ce399a | Ten sites | **Collapse**; on the other rig, with the loop at nice -10, live in 5.8 s | |
| 87894ea | Ten sites | **No recovery** in 60 s | The loop was always runnable, but got 60% of a core beside seven matching threads. |
| 87894ea with b84b44c's change | Ten sites, same rig | Live within 5.1 s, backlog in 46 s | Matching and reading run at nice 5. |
| f94946f | Emptied disk, then power loss on all three | Max 4.8 s, then **no recovery** until the traffic stopped | Open: see below. Ten reports of false duplicates, and 330 rows still not final when the check gave up. |
| 1f069c6, with probes pausing their backlog after a refusal | Power loss on all three | **No recovery** | The pause did not help, and was not kept. |

Where a run collapsed, the history broke only the promise of time. The comparison with the truth was not finished, except
at f94946f. The run at 24534d3 has no history.

Our wrong guesses: we blamed the tunnel for the first collapse, but the links were nearly idle during it. We then took
each item at the top of the loop's profile for the cause. They were real, but the larger lever was that the loop did not
get a core.

Our own mistakes: the judge once reported 139 skipped rows, and the examples were from the second before the stream's
start, which it no longer expects. Generators with 4 cores for ten sites fell 18 s behind. Two runs lacked machines and two
mixed with the previous run's processes, and count for nothing.

## The last round before 0.1.0

Times to final are from the history, at whichever collector had the rows first. The 50 readers lose up to 4 s more on a
collector that has gone silent: 8.4 s at worst under one collector's fault. "Right" means no wrong answer against the truth, and no violation
in the history.

| Fault | Commit | Time to final in the next 30 s | Also | Right |
|---|---|---|---|---|
| A collector and its etcd member killed | 0466dae | p99 3.5 s, max 4.1 s | 1.3 GiB, from 0.9 | History |
| Emptied disk | 04d73ae | p99 3.3 s, max 4.2 s | Ready again within 20 s | Yes |
| Cut off from its peers for 12 s, then another frozen for 12 s before it is ready | 04d73ae | p99 5.7 s, max 6.7 s | 2.4 GiB | Yes |
| Frozen for 15 s | 1f069c6 | p99 4.2 s, max 5.9 s | | Yes |
| Cut off from its peers for 15 s | 1f069c6 | p99 4.0 s, max 5.2 s | Its answers named what they lacked | Yes |
| Disk at 10 MiB/s and 50 operations/s for 15 s | 1f069c6 | p99 4.7 s, max 5.1 s | | Yes |
| Machine destroyed, and replaced 47 s later | b84b44c | p99 4.4 s, max 5.6 s | Ready 50 s after its start | Yes |
| One site cut off for 30 s | 0466dae | Other paths p99 3.2 s | Live seconds 3.1 s, backlog in 32 s, memory 1.1 times | Yes |
| Ten sites cut off for 30 s | 04d73ae | Live seconds up to 5.5 s after the return | Backlog in under 57 s. **Memory 1.5 times**; the goal is 1.25. | Yes |
| Killed for 35 s, then power loss on another 5 s into its catch-up | 0466dae | **Max 54 s** | 3.2 GiB | History, but for lateness |
| The same twice more, waiting longer so that the comparison with the truth could finish | 04d73ae | **Max 23 s and 50 s**. The first kill alone: p99 3.7 and 3.2 s, max 4.5 s | c2d2487 had reached 6.1 s, once | Yes, but late |

The lone site's interface never sent more than 17.8 Mb/s in 100 ms in this round, against a limit of 20. Earlier builds
reached 18.6.

That release did not recover from overload. When one collector had to carry everything, or all 160 probes had a backlog,
it could stay late for as long as the load lasted. [overload.md](overload.md) has the causes.

## Before 0.2.0: the cluster recovers, and the seconds just after an outage are the hard part

The simulation said that overload was mended. The first `blackout` on machines failed all the same, and each mend
uncovered the next cause. The collectors start at +25, and every second from +26 on is owed within 10 s.

| Commit | Worst owed second | Backlog final after | Cause, and what changed |
|---|---|---|---|
| 2dcea62 | 63 s, and some never | Not in 65 s | One collector was up 0.7 s before the others. Nearly every probe chose it and stayed, so no backlog got in, and input filled the disks. 054e311 lets probes move with a backlog. |
| eb197e8 | 42 s | 44 s | A verdict reads a little before its second, and those batches were last in an oldest-first backlog. Sending them first (516e3d0) applied only past 12 s. Strain also renewed itself, which held the backlog to a trickle (02e7b0b). |
| 69b380c | 18.5 s | 20.5 s | The second had left the live window when its input was complete, and then waited for company (97c9f13). |
| 99cdaf7 | 17.5 s | 19.5 s | "Complete" meant one slot more than the probes sent first (c664221, 4794b03). |
| 46535bc | 10.4 s | 20.4 s | 41 of 195 paths, in one second. |
| 6623577 | 23.9 s | 26.3 s | On slower machines, and two seconds are late. **Still missed.** |

`one-site` failed in the same way until 99cdaf7: its worst owed second took 33.9 s at 2dcea62, then 13.2, 9.5 and 4.7 s.
`ten-sites` had one of 27.7 s at 2dcea62. The first sign of it came from `rehearse`, on one machine at half the load.
A line of status every 3 s, with each probe's unacknowledged batches and the inflow, explained more than any profile did:
the collectors had CPU to spare in all but the first of these runs.

### Wrong answers, from clocks that we had not checked

At 99cdaf7, three runs gave up to 28 wrong rows each: false losses, false duplicates, and a delay from the wrong twin. All
were identical packets on short paths into sites with no clock source. We blamed the newest commits, and crossing old probes
with new collectors and the reverse seemed to convict the probe. Only then did we measure the machines' clocks. They had
drifted for an hour, and the collectors were 43 to 113 ms ahead of the machine that fed those sites. The probes take their
time from the collectors, and stated an error of 51 to 70 ms, so one twin seemed to arrive before it had left.

The rig had broken its own precondition, but collectors on plain NTP can do the same, so the product was changed (c9bc404).
We kept the skew, and three runs at 46535bc were right. The older probes [passed by chance](one-wrong-clock.md#why-d58ab97-seemed-guilty).

With all collectors 400 ms ahead (7253282), packets at those sites fall in the wrong second and tens of thousands of rows
differ from the truth. [That is their best estimate](one-wrong-clock.md#all-collectors-clocks-wrong), but one page had allowed "a few seconds", and now does not. Times
to final before 7253282 may be off by about 0.1 s. Since then we set the clocks before each round, and they stay within 20 ms.

### The last round, at 6623577

One run each. No row was wrong against the truth, and the history broke only the promise of time, in `blackout`. Times are
for the 30 s after the fault, at whichever collector had the rows first. The last column is the worst that any of the
50 readers saw, who wait up to 4 s on a collector that has gone silent.

| Case | p99, max | Also | Worst reader |
|---|---|---|---|
| `calm`, `steady` | 2.73, 3.32 s; 2.80, 4.94 s | 4.7 cores in `calm` | 5.0 s |
| `kill` | 3.17, 3.90 s | | 3.9 s |
| `disks`: emptied; slow | 3.03, 3.79 s; 3.63, 5.63 s | | 7.3 s |
| `freeze-and-cut` | 4.18, 5.26 s; 3.89, 5.26 s | | 8.3 s |
| `replace` | 4.02, 5.02 s | | 6.6 s |
| `second-fault` | 4.56, 5.61 s | 5.8 s at worst at efebc3c | 6.3 s |
| `dead-probe` | Other paths 2.85, 4.17 s | Final 3.1 s after `retire` | |
| `one-site` | 3.93, 4.93 s | **Live again in 6.9 s**, against a goal of 5. Backlog in 37 s. | |
| `ten-sites` | 2.80, 3.35 s | Live again in 4.6 s, backlog in 30 s | |
| `blackout` | **12.3, 23.9 s** | Live again in 8.1 s, backlog in 26 s. From +30 on, 3.5 s at worst. | |
| `calm`, with collectors 43 to 113 ms ahead | 2.78, 5.41 s | | 5.4 s |

- The lone site is 300 ms away, and the ten are 80 ms away. It took 5.6 to 6.9 s to be live again in all six runs, and they
  took 4.6 to 4.7 s in the last four. A handshake, a slow start and the 2 s loss wait leave little of 5 s at that distance.
- In `ten-sites` the collectors peaked at 1,030, 857 and 884 MiB. That is 1.22, 1.13 and 1.254 times their own first 20 s, the
  measure by which 0.1.0 had 1.5. Memory is still rising then, so we added `steady` as a control: 1.11, 1.02 and 1.11 times.
- The lone site's interface sent at most 17.8 Mb/s in 100 ms, against a limit of 20. The most in any run was 17.9.
- A new machine took 163 s to arrive, longer than `replace` lasts. So here the machine was cut off from everything, lost
  power, and came back 47 s later with an empty disk. One that was really destroyed gave 3.87 and 5.71 s, at 2dcea62.
- With `--seed 2` at 7253282, `freeze-and-cut` and `one-site` had no wrong row and no violation.

Our own mistakes: three early runs have no whole history, because a stray library broke the recorder. Six ended before
their comparison with the truth, four of them at 2dcea62. One capacity run met the previous run's processes, and counts
for nothing.

Not tried on machines: a 6-hour spool, 1,500-byte packets, and the reports' effect on a shaped link. The first and last
have [a check on one machine](../docs/promises.md#on-one-machine).

## Before 0.3.0: on one machine, not on separate ones

No separate machines were to be had, so **every run in this section is `bench/machines/rehearse` on one 32-core machine**, at the full
reference load. Each collector has 6 cores, of which it needs about one, and a disk in memory. Report links
have no delay or loss, a power loss is only a kill, and no disk is ever slow. So these runs check the answers, but their times flatter,
and they clear none of the misses above. As before, whoever ran them wrote none of the product.

### The first round, at 9ef5bba

Builds and tests shared the machine. Times are the worst for the 30 s after any of the case's faults, over the seconds that are owed.

| Case | Load average | p99, max | Also | History | Truth |
|---|---|---|---|---|---|
| `calm`, `brief` | 55 to 94 | 2.28, 2.59 s | | No violation | Right |
| `steady` | 64 to 94 | 2.28, 2.57 s | Peaks of 622, 543 and 509 MiB | No violation | **Not finished** |
| `kill` | 24 to 41 | 2.31, 2.54 s | | No violation | Right |
| `freeze-and-cut` | 21 to 78 | 3.00, 3.94 s | Worst reader 7.1 s | No violation | Right |
| `disks`, emptied only | 49 to 67 | 2.29, 2.53 s | | No violation | Right |
| `replace` | 35 to 73 | 2.28, 2.53 s | | No violation | Right |
| `second-fault` | 52 to 93 | 2.45, 2.89 s | | No violation | **Not finished** |
| The same, waiting 100 s for the truth and not 45 | 37 to 50 | 2.48, 3.38 s | | No violation | Right |
| `blackout` | 81 to 93 | 2.49, 2.87 s | Live again in 4.6 s, backlog in 14 s | No violation | Right |
| `one-site` | 39 to 65 | 2.30, 2.54 s | Live again in 3.5 s, backlog in 27 s; 17.6 Mb/s | No violation | Right |
| `ten-sites` | 50 to 74 | 2.30, 2.81 s | Live again in 3.6 s, backlog in 27 s | No violation | Right |
| `dead-probe` | 59 to 97 | 2.47, 2.61 s | Overdue rows named no other probe. Final 2.9 s after `retire`. | No violation | Right |

- In `ten-sites` the collectors peaked at 738, 638 and 606 MiB. That is **1.36, 1.26 and 1.28 times** their own first 20 s, against a goal
  of 1.25, and 1.17 to 1.19 times their peaks in `steady`.
- `bench/report_rate.py --duration 85`, with a round trip of 100 ms and 0.1% loss: 0.911% of the link in the busiest 100 ms, live again
  in 4.1 s, backlog in 29 s. The measured delay's median was 3 to 4 µs in every phase.
- `long_spool.py`: 124 MiB of spool, all 259,200 path rows right. The largest collector went from 95 to 120 MiB, or **1.26 times**.

### What two new cases found

The rules against taking back a loss had been nearly idle, so we added `no-etcd`, and a reader of rolled-up minutes.

| Case | Commit | Outcome |
|---|---|---|
| `no-etcd` | 0e904bf | **`loss_taken_back`, 5 times.** Final rows were right. |
| The same, to keep the record | 0e904bf | **622 times**, and 205 late seconds |
| `every-disk` | 0e904bf | **53 late seconds**, up to 31 s. Rows were right. |
| `every-disk`, alone | 0e904bf | 2.47, 3.34 s, no violation, right |
| `no-etcd` | e1e4ace | Live again in 3.5 s, backlog in 10 s, no violation, right |
| etcd away for 120 s | e1e4ace | Live again in 3.5 s, backlog in 47 s, no violation, right. Memory levelled off after 40 s, and peaked at 906 MiB. |

A strained collector makes no provisional rows from disk, and says so. But it still summed the seconds that it had, so a provisional
minute fell from 25,013 sent and 16 lost to 15,794 and 13, for 20 s. The answer also named 40 lanes that nobody had asked about, and often
not the one that was short. Since 4b7c4e3 such a sum is left out. The simulation had missed it, as it checks only final roll-ups.

The late seconds were our own mistake: the second and third runs overlapped on the same cores, at a load average of up to 162.

Fifteen random schedules of overlapping kills, freezes, cuts and one emptied disk ran at 8 sites and a twentieth of their rate, at 0e904bf and
552d7df. Every flow row was compared with the truth, and not only the last 2 s. None was wrong, and the history had no violation.

Another 21, at 7a3eba0, also froze etcd. No final row was wrong, but **one took a loss back**. One collector had been cut off, the second
came back with an empty disk, and the third was frozen. The two that could talk did not know the newest blocks, and gave a provisional minute
with 2 lost where 3 had been shown. The answer named the lanes. Since 4c42c89 such a collector gives only final sums, and the same schedule
had no violation at 6aa2010. A provisional second in such an answer may still be behind, as [results.md](../docs/results.md) says.

At 6aa2010, with a load average of 37 to 116, `blackout` gave 2.86 and 3.12 s with its backlog in 18 s. `ten-sites` gave 2.48 and 2.74 s with its
backlog in 30 s, and up to 1.38 times the memory. Both were right, with no violation.

### The second round, at 6f8a4a7

One run each, on the same one machine, which was quiet but for a 2-core `make test` on two of the collectors' cores from `ten-sites` on.
The load average is mostly the rig's own: in `ten-sites` the processors were about half idle. No history had a violation, and every comparison with the truth finished with no wrong row.

| Case | Load average | p99, max | Also |
|---|---|---|---|
| `kill` | 2 to 13 | 2.46, 3.32 s | |
| `freeze-and-cut` | 8 to 62 | 3.10, 4.12 s | Worst reader 7.4 s. The cut-off collector peaked at **1,215 MiB**, against 793 in the first round. |
| `disks`, emptied only | 20 to 32 | 2.45, 3.31 s | |
| `second-fault` | 18 to 47 | 2.49, 3.37 s | |
| `blackout` | 22 to 36 | 2.37, 2.59 s | Live again in 4.1 s, backlog in 13 s |
| `ten-sites` | 25 to 37 | 2.32, 2.50 s | Live again in 3.6 s, backlog in 28 s. Peaks of 707, 609 and 613 MiB: **1.27**, 1.21 and **1.31** times the first 20 s. |
| `one-site` | 18 to 35 | 2.45, 3.30 s | Live again in 3.3 s, backlog in 27 s; 17.3 Mb/s |
| `replace` | 15 to 28 | 2.30, 2.53 s | |
| `dead-probe` | 20 to 35 | 2.46, 2.57 s | Final 2.5 s after `retire` |
| `no-etcd` | Not read | 2.30, 2.51 s | Live again in 3.6 s, backlog in 9 s. Peak of 1,107 MiB. |

Two more ran beside `replace`, and their rows were right. `report_rate.py` gave 0.910% of the link, live again in 3.5 s and the backlog in 30 s.
The measured delay's median was 4 µs when steady and 8.5 µs in catch-up, but 9 µs afterwards, so we put that down to the shared machine.
In `long_spool.py` the largest collector went from 94 to 118 MiB, or **1.26 times**. There was no time for `steady`, `calm`, `brief` or `every-disk`.

### Upgrades

`upgrade.py`, at 9ef5bba, e1e4ace and d2a15fa, from the binaries of 0.1.0 and 0.2.0. Each collector gave the same 198,000 or so final rows after the
upgrade, and the old spool completed the old input. Collectors of 0.2.0 can restart one at a time, at a cost of 2.8 s at worst, and those of
0.1.0 together, at 5.0 s. Its first run failed with thousands of wrong rows, through our own mistake: we had replayed captures from clocks that
were 5 s off, and a file's stamps are never moved.

33f7e12 put a flag in a spare bit of a slice, which older collectors would have read as a huge TCP segment. Since e1e4ace they refuse new
probes, which spool until a collector is upgraded. At 50fbe08 the code wrote the spool and archive fixtures byte for byte as 0.2.0 did, and no
stored format has a new version, so there is no new fixture.

## Before 0.4.0: a stricter judge, on separate machines again

### What the judge had missed

| Blind spot | Now |
|---|---|
| Any entry in `unavailable` excused every missing row | Only the pairs of sites that it names. "Some provisional rows" excuses no final one. |
| Only the first collector to answer was timed | `served_late`: every collector that is there owes the 10 s |
| An outage's seconds could take for ever | `backlog_late`, at 60 s |
| Memory and the link's rate were only printed | `over_memory` at 1 GiB, and `over_budget` |
| Five sites | All, through one more stream on each collector |

Each rule has a planted violation in `test_history.py`. For all sites we could have had 40 streams a collector, or one. We took one, and kept
the five sites' own. It is not free: one pair of runs put it at 0.4 core a collector and another at nothing, so these runs carry more than earlier
rounds did. The judge takes 9.8 s where it took 18.7, on the same record of five sites, and 21 s with all sites. The old one held each status
against every answer.

Our first `served_late` was wrong. It owed an outage's second within 10 s if the first collector had just made it, and so blamed others
for being 0.1 s behind. Such a second is now owed from when it is final. That cleared `no-etcd` and `dead-probe`, whose records were judged again.
A reviewer found that this excused too much: an outage's second that was final in 2 s at one collector could take 11.9 s at another. It may now
trail the first by 1 s, or take 10 s, whichever is later. The runs below were judged by the looser rule, and not again.

The comparison with the truth did not finish with collectors 70 ms apart, since it waited on round trips with 8 threads. It now has 24. We also
took the delay away once the history's readers had stopped, 15 s after the traffic. It then takes 40 to 90 s.

### The last round, at 5a53869

The set-up is as above, on two rigs. One has its collectors in three centres 70 ms apart, and the other in one. One site is 300 ms away, ten are at 80 ms
and ten at 160, each losing 0.1% of what it sends. Power losses are real, and drop unsynced writes. Disks hold 8 GiB. Hosts took up to 11% of a collector's CPU
when we looked. Times are the worst for the 30 s after any of the case's faults, at whichever collector had the rows first. The one change to the product since
then, d3241d3, is in roll-ups of flows.

| Case | Centres | p99, max | Also | Most memory | History | Truth |
|---|---|---|---|---|---|---|
| `kill` | 3 | 3.9, 5.1 s | | **1,026 MiB** | No violation | Right |
| `freeze-and-cut` | 3 | 5.3, 7.3 s | Worst reader 8.4 s | **1,219** | No violation | Right |
| `disks` | 3 | 3.9, 5.9 s | | **1,161** | No violation | Right |
| `second-fault` | 3 | 4.1, 5.9 s | | **1,702** | **`served_late`** | Right |
| `blackout` | 3 | 6.0, **52.7 s** | **Live again in 10.6 s**, backlog in 45 s | 988 | **210 `late`** | Right |
| `one-site` | 1 | 2.7, 4.3 s | Live again in 4.9 s, backlog in 34 s | 944 | No violation | **Not finished** |
| The same, with a longer wait for the truth | 1 | 2.9, 5.1 s | Live again in **5.1 s**, backlog in 36 s | 962 | No violation | Right |
| `ten-sites` | 1 | 3.4, 4.4 s | Live again in 5.0 s, backlog in 34 s | 1,018 | No violation | **Not finished** |
| The same, with a longer wait | 1 | 2.9, 3.8 s | Live again in 4.0 s, backlog in 36 s | 990 | No violation | Right |
| `overload` | 3 | **51, 63 s** after it | Spools empty 102 s after it | **1,409** | **`late`, `backlog_late`, `never_final`** | **Not finished** |
| The same, with a longer wait | 1 | **61, 93 s** after it | All final within 170 s of its end | **1,421** | **The same, and `served_late`** | Right |

No reader saw a final row change, vanish unnamed or lose a loss, in any run of this release whose history was judged. The lone site never sent more than 18.0 Mb/s in 100 ms, of 20.

- **`blackout` breaks the promise of 10 s.** Five groups of rows, of the four seconds after the restart, took 12 to 43 s. All came from sites with no
  clock source. They seem to [read far back](links-between-collectors.md) and so wait for the backlog. The other 205 are of two seconds that
  had ended 4 and 5 s before the power went, and were not final yet.
- **`overload` costs only time, but too much.** Each collector has one core for a minute, and needs 1.6 to 2.4. Some lanes stayed unfinished from the start, so
  input piled up, and the disks reached their reserve 12 s after the cores came back. From then on live seconds waited for the backlog. `never_final` means
  only that the history's readers stopped first. A larger disk was not tried.
- **In `second-fault` the returning collector is slow to replay.** Its stream of all sites took 22 s to make up the 35 s that it had missed, and one site's took 2 s.
  The other collectors were on time. In an earlier run about 5 s of 17 were our reader's own.
- **Memory passes 1 GiB under most faults.** Calm runs peaked at about 800 MiB.

### Earlier runs

At 5cf8381 every comparison that finished found the same wrong cause: one real loss in 150,000 was called unknown, with `address_moved`. It needed no fault,
only 28 s of the reference load. A lost ping to a host with no other record had been taken for a router's. It was gone at 5ce9f34. "Cause" below means that and nothing else.

| Case | Commit | Centres | p99, max | Also | Truth |
|---|---|---|---|---|---|
| `kill` | 5cf8381 | 3 | **48, 55 s** | 3 to 4 cores and 7 s late before the kill; 1,836 MiB | Not finished |
| Again | 5cf8381 | 3 | 3.6, 6.1 s | | Not finished |
| With five sites recorded | 5cf8381 | 3 | 3.7, 4.9 s | | Not finished |
| As a control | 0.3.0 | 3 | 4.4, 5.4 s | | Not finished |
| `one-site` | 5cf8381 | 1 | **15, 20 s** | Live again in 7.6 s | Not finished |
| With five sites recorded | 5cf8381 | 1 | **14, 20 s** | 6.1 s | Not finished |
| As a control | 0.3.0 | 1 | **7.8, 25 s** | 6.8 s, and 9 s late before the cut | Not finished |
| `blackout` | 5cf8381 | 1 | **24, 49 s** | Live again in 9.4 s, backlog in 38 s | Cause |
| `blackout` | 5cf8381 | 3 | 5.6, **32 s** | 10.6 s and 36 s | Cause |
| `blackout`, four times | f438c35 | 3 | Max 9.7, **19, 19 and 18 s** | [Two lead-ins](links-between-collectors.md), which made no difference | Not compared |
| `overload` | 5cf8381 | 3 | **No recovery** | [Stuck on nearly full disks](links-between-collectors.md#a-dead-end-on-nearly-full-disks), until 4389e51 | Not finished |
| `stolen-cpu` | 5cf8381 | 3 | 6.1, 8.3 s | 1,620 MiB | Cause |
| `second-fault` | 5cf8381 | 1 | 3.6, 5.0 s | **`served_late`**, as above | Cause |
| `replace` | 5cf8381 | 1 | 4.1, 5.7 s | Back at once, with an empty disk | Not finished |
| `disks` | 5cf8381 | 1 | 3.6, 6.2 s | We slowed the disk about 10 s late | Cause |
| `ten-sites` | 5cf8381 | 1 | 3.6, 5.3 s | Live again in 4.5 s, backlog in 39 s | Cause |
| `no-etcd` | 5cf8381 | 1 | | Live again in 4.2 s, backlog in 20 s; 1,304 MiB | Cause |
| `every-disk` | 5cf8381 | 1 | 2.9, 4.7 s in the whole run | | Cause |
| `dead-probe` | 5cf8381 | 1 | Other paths 2.6, 3.2 s | Final 5.7 s after `retire` | Not finished |
| `steady`, with 200 rankings abandoned and 300 streams unread | f438c35 | 3 | Not judged | 1,323 MiB | Not compared |
| `calm` | 5ce9f34 | 3 | 3.1, 4.6 s | 773 MiB | Right |
| `freeze-and-cut` | 5ce9f34 | 3 | 4.1, 6.0 s in the whole run | | Right |
| `second-fault` | 5ce9f34 | 3 | 4.6, 6.3 s in the whole run | **`served_late`**; 1,745 MiB | Right |
| `kill` | 5ce9f34 | 1 | 2.8, 3.9 s | | Right |
| `one-site` | 5ce9f34 | 1 | Other paths 3.5, 6.3 s | Live again in 6.1 s, backlog in 38 s | Right |
| `stolen-cpu` | 5ce9f34 | 1 | 4.1, 6.2 s in the whole run | | Right |

The first `kill` is unexplained. We blamed our new stream, but the same run passed twice more. A busy host is our guess, and if so the survivors
had too little room to recover. The slow `one-site` runs were the first on fresh machines, where 17% of one profile was the kernel handing out pages for the
first time. 0.3.0 was as slow there, and later runs were not. We stopped four more runs early to free a rig, and they count for nothing.

`upgrade.py` from 0.3.0, at about d81515a and on one machine: 197,556 final rows kept every field on each collector, the old spool completed the old input, and
rows were right through a restart of all collectors under load.

Not tried: `replace` with a machine that is really destroyed, ten sites returning to three centres, and any load above the reference.

## After 0.4.0: rows stay right, and catching up is slower

The cases, the judge and the set-up are those of the last round, on three or four rigs side by side. Before each run we set every clock from one
machine. On fresh machines we first touched 1.6 GiB of memory a core, since handing out new pages had slowed earlier first runs. The delay between centres was lifted
15 s or more after the traffic, and every comparison with the truth finished. In `replace` the machine lost power, and was back within 2 s with an empty disk.
Times are the worst for the 30 s after any of the case's faults, at whichever collector had the rows first.

### The first round, at ff458aa

| Case | Centres | p99, max | Also | Most memory | History | Truth |
|---|---|---|---|---|---|---|
| `calm` | 3 | 3.2, 3.8 s | | 824 MiB | No violation | Right |
| `kill` | 3 | 3.5, 5.3 s | | **1,097** | No violation | Right |
| `blackout` | 3 | 4.8, **17.4 s** | **Live again in 9.4 s**, backlog in 41 s | **1,098** | **41 `late`** | Right |
| `freeze-and-cut` | 3 | 5.0, 6.8 s | Worst reader 8.5 s | **1,531** | No violation | Right |
| `disks` | 3 | 4.3, 5.8 s | | **1,168** | No violation | Right |
| `second-fault` | 3 | 3.9, 5.3 s | | **1,766** | **38,867 `served_late`** | Right |
| `replace` | 3 | 3.7, 5.7 s | | **1,082** | No violation | Right |
| `no-etcd` | 3 | 3.3, 3.7 s | Live again in 4.5 s, backlog in 43 s | **1,156** | **351 `served_late`** | Right |
| The same on 0.4.0 | 3 | 3.3, 5.3 s | 4.8 s and 48 s | **1,352** | **93 `served_late`** | Right |
| `stolen-cpu` | 3 | **5.9**, 7.9 s | Worst reader **10.8 s** | **1,371** | No violation | Right |
| `every-disk` | 1 | 3.5, 4.8 s | | **1,311** | No violation | Right |
| `one-site` | 1 | 3.0, 5.3 s | Live again in **5.3 s**, backlog in 39 s | **1,091** | No violation | Right |
| `dead-probe` | 1 | 2.9, 4.5 s | Final 9.4 s after `retire` | 872 | No violation | **Failed** |
| The same, with the check told of the kill | 1 | 2.8, 3.3 s | 6.2 s | 863 | No violation | Right |

`ten-sites` has [its own table](#ten-sites-return-more-slowly). The `served_late` rows that the log shows for `no-etcd` are of the outage's own seconds, at 10.1 to 11.5 s,
and mostly at the collector that had just restarted. No earlier round ran that case in three centres.

**`dead-probe` could not pass.** It gave 19,355 `missing_row`, 7,104 `false_cause` and 156 `short_count`. The examples that we read were the killed probe's seconds and their paths' totals, and
those seconds rightly said `retired`. `emulate check` was never told of the kill, so it owed that probe's records. On 0.4.0 the comparison had not finished, which hid this.
We could have filtered its log by the probe's name, but the log holds only examples. It now takes `--dead`, and excuses that one tap by the rule that the simulation
uses, from 1 s before the kill. All other rows were then right, and no path was short of its goals.

### Ten sites return more slowly

The first run took 46 s over its backlog, where 0.4.0 had taken 34 and 36. Machines differ, so we ran 0.4.0 on the same ones. The rigs are A, B and C. Every run's rows were right.

| Build | Rig | Centres | p99, max | Live again | Backlog | Most memory | History |
|---|---|---|---|---|---|---|---|
| ff458aa | C | 1 | 4.6, 6.6 s | 4.4 s | 46 s | **1,392 MiB** | No violation |
| 0.4.0 | C | 1 | 2.9, 3.8 s | 4.6 s | 32 s | 972 | No violation |
| ff458aa | B | 3 | 5.4, 6.8 s | **5.2 s** | 54 s | **1,229** | No violation |
| 0.4.0 | B | 3 | 3.7, 5.4 s | **5.9 s** | 42 s | **1,042** | No violation |
| 0c7fd2f | A | 1 | 6.5, **30.1 s**; later **33.3 s** | 4.7 s | 59.9 s | **1,371** | **11,017 `late`, 498 `never_final`** |
| 0c7fd2f, profiled | C | 1 | 5.4, **12.3 s** | **5.1 s** | 52 s | **1,267** | **4 `late`** |
| 0.4.0, profiled | B | 1 | **31, 37.6 s** | 4.3 s | **64 s** | **1,919** | **14,559 `late`, 3,744 `backlog_late`, 7,551 `never_final`, 106 `served_late`** |
| fca1631 | B | 1 | 4.7, 5.8 s | 4.2 s | 41 s | **1,269** | No violation |
| fca1631, with no ranking by parts | A | 1 | 6.2, 7.7 s | 4.7 s | 46 s | **1,147** | No violation |
| The same | C | 1 | 3.8, 5.1 s | 4.4 s | 46 s | **1,233** | No violation |

- **The case runs at the edge of an 8 GiB disk.** Input piles up until the backlog is final, and a collector [takes only late input](../docs/cluster.md#limits) once two thirds of its disk are full.
  Every run reached that, about 5,500 MiB, except 0.4.0's best, which peaked at 5,238. It comes near +75, just when each newer build has its first slow seconds. If the oldest seconds are
  not nearly done by then, live ones wait for tens of seconds. 0.4.0 does so too. In the two profiled runs one collector was also writing out its profile then, but rig A had no profiler.
  A larger disk was not tried.
- **Clocks cost more.** One collector's profile had 0.35 core in `clock::` before the cut, against 0.15 on 0.4.0, and 0.51 against 0.20 during the catch-up. `Graph::readings_when` had five times the
  samples, and `most_rise` and `leads_of` were new. The two ran on different rigs, and the rest of the profile was about a quarter higher too.
- **Our wrong guess was the rankings.** The worst 100 flows took 0.5 to 3.1 s at the median, against 0.2 to 0.4 s on 0.4.0, and a ranking now reads the parts of what is held up. With that switched off,
  neither the ranking nor the backlog was faster.

Our own mistake: we stopped three more runs before any of their processes had started, and they count for nothing.

### The last round, at 90a884b

By now adbbd3e had cut the clocks' work, and c266ccf ranked by parts only the lanes that wait. The machines were new ones, and each case ran once. The one change to the product
since, fa7a2be, removes an audit that only a probe with no partner runs, and the reference load has none.

| Case | Centres | p99, max | Also | Most memory | History | Truth |
|---|---|---|---|---|---|---|
| `calm` | 3 | 3.2, 4.6 s | | 845 MiB | No violation | Right |
| `kill` | 3 | 3.4, 4.6 s | | **1,051** | No violation | Right |
| `blackout` | 3 | 5.0, **17.4 s** | **Live again in 10.3 s**, backlog in 39 s | **1,281** | **17 `late`, 4 `served_late`** | Right |
| `freeze-and-cut` | 3 | 4.7, 6.6 s | Worst reader 8.8 s | **1,362** | No violation | Right |
| `disks` | 3 | 3.9, 5.5 s | | **1,188** | No violation | Right |
| `second-fault` | 3 | 4.4, 5.4 s | The returning collector's stream took about 24 s to catch up | **1,737** | **34,674 `served_late`** | Right |
| `replace` | 3 | 4.0, 6.3 s | | **1,146** | No violation | Right |
| `no-etcd` | 3 | 3.2, 3.9 s | Live again in 4.3 s, backlog in 37 s | **1,232** | **365 `served_late`** | Right |
| `ten-sites` | 3 | 6.0, 9.6 s | Live again in **5.6 s**, backlog in 47 s | **1,263** | No violation | Right |
| `ten-sites` | 1 | 4.0, 6.4 s | Live again in 4.3 s, backlog in 36 s | **1,059** | No violation | Right |
| `one-site` | 1 | 3.0, 4.4 s | Live again in 5.0 s, backlog in 37 s | **1,059** | No violation | Right |
| `dead-probe` | 1 | 2.8, 3.4 s | Final 5.9 s after `retire` | 877 | No violation | Right |
| `steady` | 3 | 3.2, 5.6 s | | 908 | No violation | Right |
| `every-disk` | 3 | 3.8, 5.2 s | | **1,275** | No violation | Right |
| `stolen-cpu` | 3 | 4.8, 7.3 s | | **1,398** | No violation | Right |
| `overload` | 1 | **57, 60 s** after it | All final about 100 s after it | **1,414** | **`late`, `backlog_late`, `served_late`, `never_final`** | Right |

No reader saw a final row change, vanish unnamed or lose a loss, in any run of either round. The lone site never sent more than 18.02 Mb/s in 100 ms, of 20.

- **`ten-sites` won back over half of what it had lost**: its backlog took 36 and 47 s, against 46 and 54 in the first round, and 32 and 42 on 0.4.0. These are other machines and one run each.
  Both runs still reached the disk's limit, and in three centres a live second came within 0.4 s of the promise.
- **`blackout` still breaks the promise of 10 s**, for 17 groups of rows where 0.4.0 had 210. The examples in the log are all of the first second that is owed after the restart.
- **Catching up takes 1.39 times the memory** of `steady` in three centres, against a goal of 1.25.
- **`overload` is as before.** The disks reached their limit 12 s after the cores came back. The history's readers stopped before all was final, hence `never_final`, so its times are lower bounds.

`upgrade.py` at 90a884b, on one machine, held every one of its checks:

| Check | From | Outcome |
|---|---|---|
| `stored-data` | 0.4.0 | 188,073 final rows kept every field on each collector. The old spool completed the old input, and a backup restored 257,690 rows. |
| `stored-data` | 0.3.0 | The same, for 198,677 rows |
| `roll-ups` | 0.4.0 | 9,515 rows kept every field on each collector |
| `under-load --together --probes-first` | 0.4.0 | Rows were right. The slowest took 17.6 s, since new probes spool until the collectors change, 10 s in. |

Not tried: a machine that is really destroyed, a disk over 8 GiB, and any load above the reference.

## Growth before 0.2.0

`growth` has 250 sites, 1,000 probes and 25 M records/s. Twelve 8-core collectors took it, fed by fifteen machines.

| Commit | Machines | Case | p99, max | Against the truth |
|---|---|---|---|---|
| f0d3f29 | First set | `brief` | 3.32, 4.49 s | Not finished |
| eb197e8 | First set | `kill` | 2.91, 3.46 s | Right |
| 6623577 | Second set | `kill` | **32.5, 42.5 s** | Right |
| eb197e8 | Second set | `kill` | **6.4**, 7.2 s | Not compared |
| 6623577 | Second set | `kill` | **34.6, 47.7 s** | Not compared |
| 69b380c | Second set | `kill` | **35.5, 48.2 s** | Not compared |
| efebc3c | Second set | `kill`, with 7 s to form and not 15 | **49.7, 59.0 s** | Not compared |

**Growth with a kill is missed.** In the failed runs rows were already 6 to 17 s late before the kill. After it the
collectors went from about 3 cores to 5, with the machines 10 to 25% idle, and stayed late until the traffic stopped. So at this
size lateness still adds work. In the first failure one collector's syncs took 0.5 to 1 s from the start.

The second set is marginal, since the commit that passed on the first set missed the 5 s there. But it recovered and the later
commits did not, which points to a change for the worse, by 69b380c and perhaps by efebc3c. One run each cannot prove that.
ea10eba is the only change to the cluster's input side between eb197e8 and efebc3c, so we would look there first, and then
at 919f049 and 02e7b0b. We did not try more than twelve collectors.

For capacity, each collector and its etcd member were held to 2 cores of an 8-core machine, which leaves the tunnel out
of it. The load was `brief`, with 12 readers and more or fewer of the reference network's sites.

| Commit | Collectors | Sites: p99 of time to final | Ratio of what is carried within 5 s |
|---|---|---|---|
| 5c389e5 | 3 | 28: 2.6 s, 36: 3.0 s, 44: 20.7 s | |
| 5c389e5 | 12, first set | 112: 2.8 s, 128: 3.0 s, 144: 3.9 s, 160: 7.5 s | 4.0 |
| 802f188 | 3 | 36: 2.9 s, 40: 2.9 s, 44: 3.4 s | |
| 6623577 | 3 of the second set | 36: 2.9 s, 44: 2.8 s | |
| 802f188 | 12, second set | 112: 3.3 s, 128: 5.0 s, 144: 8.8 s, 160: 30.7 s | **2.9 at most**, against a goal of 3.2 |

Three collectors gained, and we did not find their new limit. Twelve go at the pace of their slowest machine, and hosts
held back up to 14% of the second set's cores. Rows were compared with the truth at 16, 20, 36, 44, 112 and 144 sites, and were right.

## Growth before 0.1.0

Collectors with 2 cores, 12 readers, 20 s of the reference network at a fraction of its rate. The 99th percentile of time
to final, at f94946f, or at b84b44c where starred:

| Collectors | 0.1 | 0.15 | 0.2 | 0.25 | 0.4 | 0.6 | 0.8 | 1.0 |
|---|---|---|---|---|---|---|---|---|
| 3 | 3.6 s* | 3.7 s* | 4.4 s | 9.1 s | | | | |
| 12 | | | 3.1 s* | | 3.2 s* | 3.3 s* | 5.0 s | 7.1 s |

Within 5 s, three carry 0.2 and twelve carry 0.8: **4 times**, against a goal of 3.2. Rows were right, except for one false
duplicate at 0.15; at 0.4 and 0.6 only the history was checked. The ratio is flattered by costs that do not grow with
traffic, since three collectors share the lanes, the readers and etcd among fewer cores. They saturate on CPU, of which
the tunnel takes a fifth. We did not profile twelve at their limit. An earlier build gave 15.9 s with three at 0.2.

**The `growth` scenario is missed.** At f94946f, eight 8-core collectors collapsed within 8 s under 1,000 probes at a
quarter of the rate, 6.25 M records/s, before the planned kill. Each loop was 88% busy while a third of the profiled
machine was idle. No item dominates: surveys 18%, saving 12%, handshakes 9%, queries 8%. Every collector hears of every
probe's every batch, so more collectors are unlikely to help, and we did not try the full rate.
