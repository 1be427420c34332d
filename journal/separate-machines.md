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
- Speed varies between machines, and each case ran once. Read the figures as what happened, not as a distribution.
- Flow rows are compared with the truth for the last 2 s of a run, and path rows throughout.

## What we chose

| Question | Options | Choice |
|---|---|---|
| What judges the readers' record | The emulator's checker, or a second program | Both. The emulator's readers leave a failing collector, which is just the one whose answers need checking. Ours stay. |
| How much to record | Every row, or five sites | Five sites' rows, as digests: about 2 million rows a run. Reading all 12,000 path rows a second from each collector would have been a larger load than the 50 readers. |
| How to know that acknowledged batches survive | Log acknowledgements, or compare with the truth | The truth. A probe drops what is acknowledged, so a lost batch shows as a short or missing row. |

The history's rules against taking back a loss are nearly idle here, because provisional rows show no loss while etcd is up.

## The story: no fault made a wrong answer, but three made the cluster collapse

Without faults the first run sustained the full load. We expected a kill to be as dull, since two collectors have 16
cores and the load needs 8. Instead the survivors never recovered. It was the same each time: a short overload made the
event loop late, lateness was treated as failure, and the response to failure added load.

| Commit | Faults | Outcome | Cause, and what changed |
|---|---|---|---|
| 7e68378 | None | p99 3.15 s, 9.7 cores. One packet falsely called a duplicate. | Identical packets at a site with no clock. Gone from 86a32ba on. |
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

Where a run collapsed, the history broke only the promise of time, and the comparison with the truth was not finished.

Our wrong guesses: we blamed the tunnel for the first collapse, but the links were nearly idle during it. We then took
each item at the top of the loop's profile for the cause. They were real, but the larger lever was that the loop did not
get a core.

Our own mistakes: the judge once reported 139 skipped rows, and the examples were from the second before the stream's start.
Generators with 4 cores for ten sites fell 18 s behind. Two runs lacked machines and two mixed with the previous run's processes, and count for nothing.
