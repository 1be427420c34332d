# An emulator whose truth is a function of the seed

## The problem

Every benchmark and fault test has to check every answer. At the reference load the taps see 64 M frames/s and keep 4 M.
The load must also run on several machines, with the checker on yet another. A log of what was sent would grow by a
million packets a second, and would die with the machine that a test destroys.

## Options

| Way to make traffic | Cost and consequence |
|---|---|
| Make every packet, and run the sampler to learn which are kept | The checker needs the hash secret, and must build and hash 16 M packets/s again. Not built. |
| Replay a stored set of kept packets | Their digests repeat, which is the very case that the matcher treats apart. Not built. |
| **Decide first which packets are kept, then bend their bytes until the hash agrees** | The truth needs no secret and no frames. Chosen. |

A route's packets for 20 ms are a pure function of the seed, the route and the tick. Each has two spare bytes, which
count up until the real sampler keeps it: 16 hashes a packet on average. Those bytes sit beside their own complement, so
checksums stay right without being worked out again. The variants that failed are exactly packets that are not kept, and
`--every-frame` sends them too, at no further hashing.

Both sites of a route repeat the search, so that they share nothing. Sharing would halve it, but tie every feeder to
every other. `site_feed_bench` on one core of a shared machine, one run, before the sampler was tuned:

| Mode | Records/s | Frames/s | Cores for the reference load, before pipes |
|---|---|---|---|
| Kept packets only | 1.64 M | 1.64 M | 2.4 |
| Every frame | 0.99 M | 15.8 M | 4.0 |

About half of the first row is the search.

**What this gives up.** Selection is forced, so the emulator cannot show a biased hash; the packet module's own tests
do that. A stream with few distinct packets is always kept whole, which is the worst case for the matcher and hides the
more common case, in which it is never seen. Behind NAT the hash decides anew, so such a route makes nearly twice the
packets, and searches until both looks of each packet come out as drawn.

## Checking without sharing the matcher's ideas

The checker knows each packet's true fate and nothing about digests or windows. The hard part was a second's edge. With
no declared clock, a right answer may put a packet on either side, and a plain tolerance on counts would have hidden
single false losses. So each row has packets that are sure to be in it and packets that may be. The row must fit
between the two, and totals over the run must be exact for every path and flow. A test plants one extra packet that only
the totals can find.

A row may time only some of its packets. The checker then asks whether any subset of that size could give each figure,
which for sorted delays is two lookups. When all are timed, that is exact comparison.

**A blind spot that remains.** With loose edges, a false loss and a missed loss of the same flow cancel in the totals, if
both lie among the doubtful packets. Where clocks are declared they do not.

## Wrong guesses

The first table showed 11,923 wrong answers for mixed snap lengths. They were the emulator's. `analyze` hashes fewer bytes
when a capture is cut short, so packets bent to suit the full hash were no longer kept. The search now hashes what
`analyze` will.

One fault a scenario seemed enough: on two seeds, 33 of the first 38 cases passed at once. Then 300 random mixes of three
faults gave wrong answers in 28, of kinds that no single fault showed. One was a twin paired with the wrong copy, because
the right one had passed a tap while it was dropping frames. Hence the mixed scenarios.

The first full-size run seemed to show the relay taking 20 cores, though it has four threads. The collectors had
stalled, the check waited on each of 1,560 routes in turn, and ten minutes of CPU time were divided by 15 s of traffic.
The benchmark now states the span that it covers, gives a steady figure beside the total, and gives up on a silent cluster.
The stall itself showed at a tenth of the load as well, which pointed at costs per lane and not per record.

Readers first changed collector only when a request failed. One that is cut off from its peers still answers, naming
what is unavailable, so time to final was that one collector's: a p99 of 17 s where the others had 4.

## The relay's peaks were its own

At full load the relay read report peaks of up to 1.2% of a link, where the promise is 1%. To settle whose fault that
was, we ran `tcpdump` on the loopback interface of the same run, on a busy machine. The relay read up to 1.72%. The
capture, with the same charge for headers and no drops, read 0.87 to 0.90% on all 40 links. The relay's threads had been
kept from running, and met the waiting bytes all at once.

| Mend | Outcome |
|---|---|
| The kernel's receive stamps | Not built. TCP merges waiting segments, and they keep one stamp. |
| Count only bytes that surely came within the window | 0.86%, where the capture read 0.90%. Alone, it would flatter the probes. |
| Print that figure and the old one | Chosen. The truth lies between them. |

## Where one machine runs out

Cores in use, of 32 virtual ones, at commit 85010c1, one run each:

| Load | Generators | Relay | Probes | Collectors | Outcome |
|---|---|---|---|---|---|
| Reference, with a collector killed | 5.1 | 1.0 | 5.8 | 4.5 | Right, and on time |
| Reference, every frame | 9.2 | 0.8 | 7.6 | 8.8 | 71 of 160 probes fell 128 MiB behind and were dropped |
| 250 sites at 5% of their rate, 6 collectors | 5.2 | 7.8 | 13.2 | 8.3 | Most rows never became final |

Generators cost twice what their own benchmark predicts, probably because 40 threads wake every 10 ms, write to pipes, and share cores.

With every frame the machine was simply full. Over 20 s on an idle one without AVX-512:

| Commit | Generators | Probes | Collectors | Frames late by | Time to final, p99 |
|---|---|---|---|---|---|
| 7ff07d7, three runs | 9.6 to 9.9 | 10.8 to 10.9 | 5.0 to 5.4 | 5.2 to 5.7 s | 5.9 to 7.0 s |
| 41648f7, two runs | 7.4, 7.5 | 9.1, 9.2 | 4.1, 4.5 | 0.2 s | 2.4 s (the other run was profiled) |

My first rewrite of the generator made it slower, 1.11 cores for four sites against 0.93. With g++ 12, `std::ranges::copy` from a const range goes byte by byte, and
`std::copy` gave 0.76. A third of what was left went on the pipe's own pages, which the kernel clears before it fills them. Records are now written in place
and lent to the pipe with `vmsplice` (be5c041). Only `--every-frame` does that, since some containers forbid the call.

Growth fails on the number of processes, connections and lanes long before records matter, so it
needs separate machines.

## Checking excuses as well as answers

0.3.0 passed all 53 cases, and still hid over half of a path's loss when one stray a second reached the far tap. The checker
had three holes. Loss found was printed and never gated. Any reason in `unknown_because` was accepted, and a row that named its own
probe could leave out any number of packets. The simulation even added such rows where the product had given none.

| Way to gate loss found | Outcome |
|---|---|
| A floor in each scenario file, as for the share decided | Not built. Someone must guess it, a mix has nobody to guess, and a blind tap on one path buys slack on all the others. |
| One share over all paths and seeds | Hides the thin paths. On 0.3.0's matcher it read 99.990% of 2.0 M owed losses, while 33 of 4,816 paths fell short. |
| **The truth marks each packet as owed a fate or not, and each path of each run must meet the goals** | Chosen. It needs no number in a scenario, so it holds for mixes, the demo and the simulation too. |

Rows give counts, not packets, so within a flow's row the packets that are owed nothing are taken to be the unknown ones first.
That can miss a hidden loss in a flow that has twins, but it never accuses wrongly.

On the same matcher, at two seeds, the new checks failed 36 of the 106 lines that had passed:

| Check | What it found |
|---|---|
| `false_cause` | `packets_rewritten` wherever the *near* tap had been blind, and `tap_missed_packets` at healthy taps behind NAT. Each fault was given the other's name. |
| `rows_disagree` | Under free-running clocks a path row timed fewer packets than its flow rows |
| Goals for each path | UDP loss was hidden wherever TCP was rewritten |
| A short row must have a true reason | In 2 seeds of the simulation, a probe that had just started said `settings_differ` and dropped records, though no setting had changed |

In the simulation, a probe's absence is read from the report links: slots that were never acknowledged, and the first and last batch of
each run. Using the batches' own health would have been believing the witness again.

Some first findings were the checker's. A step forward leaves the same hole in a tap's stamps as a silence, so `tap_silent` is accepted for it.
A stray cannot be told from a missing packet that was rewritten, so each excuses one. A packet's third copy can fall in the next second.
Sliced frames gave 6,154 wrong answers at 1 in 16, by the same mistake as mixed snap lengths once had: one sliced frame looks like a damaged one,
so the nonce search, which showed the product only one, hashed more bytes than `analyze` did.

## Cheaper mixes

A mix cost 1.9 CPU seconds, most of it in the fifth that ran 20,000 packets a second at 1 in 1. The profile was flat, with the emulator and
the checker at about half, so caching frames could not have given more than a factor of two. Each mix now draws its sampling rate together with its
packet rate, and costs 0.19 s. `sojourn scenarios` also ran only the seeds of one line in parallel, which for mixes meant one thread.
What this gives up is paths of over 1,000 samples a second, which the cases cover.
