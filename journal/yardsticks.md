# Yardsticks for the collectors, and where their time goes

**Problem.** A record's cost rose with every release, and nothing failed when it did. The growth target could not be emulated,
and the simulation's four sites filled six shards at most.

## Counting work

| Way | Outcome |
|---|---|
| CPU seconds | They move with the machine's other work. |
| The processor's own counters | The virtual machine has none. |
| Counters in the product | They would run at any size, but count only what someone thought of. Not built. |
| **Callgrind, around real processes in simulated time** | Repeatable, and gives calls as well as instructions. Two loads take 57 CPU seconds. With 64 sites in place of 40 they took 92. |

Its first use found a rise of 50%, from 6,269 to 9,392 instructions a record, over three commits that reshaped the matcher.
`probes_that_lengthen_segments` then took 45% of the collectors' instructions, much of it in a sort that looks up digests.
At 7a9d3743 a record is back to 7,123, of which that function still takes 20%.

`count_work` alone, on `wide.toml` with eight hubs, for 3 s:

| Sites | 40 | 125 | 250 | 500 |
|---|---|---|---|---|
| Records | 2,654 | 9,054 | 18,341 | 37,438 |
| MB between collectors | 7.0 | 18.9 | 39.0 | 88.2 |
| MB written to disks | 4.9 | 24.7 | 68.1 | 183.0 |
| Blocks | 643 | 751 | 646 | 483 |

1,000 sites passed 60 GB in the one process, and that run was stopped.

## Profile

One run each, before any speed work, with 8 s of `bench/profile_collectors.py` and disks in memory. The 32-core virtual machine was shared, at a load
average of 70 to 300. **So times to final mean little, and cores are rough.**

| | `sojourn bench` | Sites, probes, collectors | Records/s | Cores | Answers | p99 |
|---|---|---|---|---|---|---|
| A | `--sites 40 --fraction 0.25` | 40, 160, 3 | 1 M | 3.44 | Right | 8.0 s |
| B | `wide.toml`, with eight hubs and more spokes | 250, 250, 3 | 6,200 | 1.18 | Right | 0.65 s |
| C | `--scenario backbone --sites 100 --fraction 0.004` | 100, 250, 12 | 36,000 | 2.80 | Right | 2.1 s |
| D | `--scenario backbone --fraction 0.004 --cut-sites 100` | 400, 1,000, 12 | 160,000 | 7.05, starved | **53 wrong** | 87 s |

| Thread | A | B | C | D |
|---|---|---|---|---|
| `compute` | 1.98 | 0.26 | 0.30 | 2.09 |
| `disk` | 0.46 | 0.15 | 0.17 | 0.50 |
| The loop | 0.42 | 0.57 | 1.15 | 2.11 |
| `read` | 0.27 | 0.01 | 0.07 | 0.03 |
| `collectors` | 0.16 | 0.07 | 0.94 | 0.48 |
| `probes` | 0.14 | 0.12 | 0.17 | 0.26 |
| `handshakes` | 0.00 | 0.00 | 0.00 | 1.58 |

| Stage | A | B | C | D |
|---|---|---|---|---|
| Clocks | 0.54 | 0.00 | 0.02 | 0.15 |
| Fresh pages | 0.49 | 0.01 | 0.06 | 0.54 |
| Twin and loss rules, other judging | 0.44 | 0.06 | 0.07 | 0.34 |
| Containers, codec and libc, for any caller | 0.42 | 0.16 | 0.47 | 0.87 |
| Joining | 0.33 | 0.05 | 0.07 | 0.44 |
| Wake-ups | 0.24 | 0.14 | 0.65 | 0.30 |
| Blocks, sheets and the archive | 0.23 | 0.03 | 0.05 | 0.16 |
| Kernel: sockets, files and the rest | 0.20 | 0.09 | 0.38 | 0.39 |
| Allocator | 0.13 | 0.05 | 0.11 | 0.31 |
| Decoding batches | 0.12 | 0.02 | 0.03 | 0.17 |
| TLS and hashes | 0.09 | 0.07 | 0.25 | 1.55 |
| Agenda: which seconds to judge | 0.06 | 0.20 | 0.17 | 0.59 |
| Input: copies, holdings, needs | 0.04 | 0.05 | 0.16 | 0.38 |
| Event loops and peers | 0.03 | 0.02 | 0.17 | 0.14 |
| API and reads | 0.03 | 0.01 | 0.01 | 0.01 |
| Range sets, for any caller | 0.02 | 0.14 | 0.08 | 0.51 |
| Final ranges | 0.01 | 0.07 | 0.02 | 0.16 |
| Commits and etcd | 0.01 | 0.01 | 0.02 | 0.04 |
| Reviews | 0.00 | 0.00 | 0.00 | 0.02 |

Most of A's fresh pages are its disks in memory. It was profiled before the matcher's rise above.

**A thousand probes were more than the busy machine bore.** In D, frames reached probes up to 13.6 s late. Of its wrong answers, 38 were untrue causes
and 15 were short counts or missing rows. None was false loss. All that were printed concern the first 4 s of two sites with no clock source, whose probes were among the last to start.
The bench's own lateness [explains them](redialling.md#the-53-wrong-answers), and it now waits until all probes are connected.
In a second try the starved collectors answered slowly, probes kept dialling others, and the relay ran out of its 20,000 descriptors.
**Redialling feeds on itself.** Handshakes took 1.58 cores in D.

**Reviews** first ran at that size in D. They grew to 900 keys and 42 KB, in 8,058 writes over 100 s, and every second turned final. Their own code took 0.02 cores, before the cut.
Each collector read all keys before a write, up to ten times a second, which at that size is at most 5 MB/s from etcd. That has [since been bounded](bounded-reviews.md).

## Plan, best first

The gains are **estimates** from those tables.

| | Step | Evidence | Cores to gain |
|---|---|---|---|
| 1 | **A cheaper matcher: rules.** Ask `probes_that_lengthen_segments` only about flows that lost a packet, and once for a second, not for each try. Then the witnesses in `ledger.cpp`. | The 20% above. Rules and joining take 0.77 in A. | 0.3 to 0.4 in A |
| 2 | **A cheaper matcher: clocks.** One solution for a lane's second. Keep a site's slews and hops for all its lanes. | 0.54 in A, and 0.61 at four times the records in 0.6.0, so it goes with lanes. `readings_when`, `find_slews` and `most_rise` lead. | 0.4 |
| 3 | **Input by trio.** One delivery a beat for each peer, and holdings only for a shard's replicas. | C has 4% of A's records and six times its `collectors` thread. `wide.toml` sends 5 messages between collectors for each of a probe's. | 1 to 1.4 of C's 2.8; little in A |
| 4 | **Only active lanes**, in this order: a short form of final ranges for lanes that are alike; needs by site; no question for a lane with no slice; no state for it. | In B, 270 of 31,125 lanes have traffic. Agenda, range sets and final ranges take 0.41 there and 1.26 in D. Bytes written grow 37 times for 14 times the records. | Half of B; 1.5 to 2 in D; 0.1 in A |
| 5 | **Four rounds a second.** | Commits take 0.01, and blocks 0.1 to 0.2. In simulated time a shard makes only 3 to 5 blocks a second already. | 0.1 to 0.2, and part of etcd's 0.3 to 0.5 |

Steps 1 and 2 serve the reference load, and 3 and 4 the backbone. Before the backbone is run whole, a probe should also wait longer for each
collector when all are slow, so that a shortage of CPU does not become a storm of handshakes.

## Many sites in the simulation

A seed of `--mode wide` takes about 7 CPU seconds. At first 18 of 60 failed `final_stays`. An answer lists 40 of the lanes that it lacks and
counts the rest, which no smaller run had reached. The history now holds it to that count, and the lane that a query asks for must still be listed.
Lost input was also reported only as a lack of progress, since some thin path was always named first.

Of seeds 1 to 400, one fails, and is **not mended**. In 342, one loss from `west` to the hub `ops` is given up as `inconclusive` at both of the hub's hand-offs,
though neither site's probes had a fault. It was judged as backlog, with clocks that have no source, and `misses_in` first found a miss at that moment.
A notice from another of the hub's lanes is the unconfirmed guess.

Twelve of the 13 planted bugs that need no restore are caught in this mode, nine by the first seed. `misread_as_damage` was not, in 44 seeds.
`upkeep` catches it in one seed of 12, and here the faults are spread over far more probes.

## The cost before any speed work

This is `sojourn bench --duration 45 --flow-seconds 1 --seed 9127 --kill-collector-at 20` on the idle machine, three runs of each in turn. None had a wrong answer.

| Measure | 71679a4c | 0.6.0 |
|---|---|---|
| Time to final after the kill: median; p99 | 0.71 to 0.73 s; 2.38 to 2.40 s | 0.63 to 0.64 s; 2.37 to 2.40 s |
| The two survivors' cores | **6.86 to 7.13** | 5.02 to 5.22 |
| All probes' cores | **6.87 to 7.01** | 6.27 to 6.45 |
| Largest collector; largest probe, MiB | 937 to 941; **81 to 82** | 939 to 948; 48 to 51 |
| Stored bytes a record | **3.55 to 3.64** | 2.95 to 3.14 |
| Reports in a link's busiest 100 ms: at least; as the relay read them | 0.87 to 0.88%; **1.17 to 1.37%** | 0.88%; 1.04 to 1.11% |
