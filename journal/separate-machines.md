# Faults on separate machines

**Problem.** The simulation and the one-machine tests check safety at a small load, and were written beside the code.
Whether the promises hold at the reference load, on machines that fail separately, was unknown. This check was made
without writing any of the cluster's code. [docs/promises.md](../docs/promises.md) lists the promises and the method.

## The set-up

Three collectors, each with its etcd member on an 8-core AMD EPYC virtual machine. One 8-core machine for 50 readers and
the history. Five or more for the 160 probes, at round trips of 5, 80, 160 and 300 ms with 0.1% loss each way. The load is
`reference`, seed 1, with only the kept packets generated. Two such rigs ran side by side.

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

## The story: faults cost no right answer that we saw, but several made the cluster collapse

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

## The last round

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

**Open: recovery from overload.** When one collector must carry everything, or all 160 probes have a backlog, the cluster
may stay late for as long as the load lasts. The loop is the limit: surveys, readers' provisional rows and handshakes all
grow with the backlog. Returning collectors sit idle, probably because they take no shard until they hold all the waiting
input, and copy it from the one that is overloaded. We would try letting them take live seconds first.

Not tried here: a 6-hour spool, a dead probe, 1,500-byte packets, and the reports' effect on a shaped link.

## Growth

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
