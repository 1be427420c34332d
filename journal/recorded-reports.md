# Recorded reports

## The problem

No run had carried more than about 1% of the backbone load. Generators and probes took about 4 cores for each million records a second, against 1.5 to 3 for the collectors, so they filled the machine first.
Their lateness then looked like the cluster's. And at the reference load, two of three runs of `ten-sites` ended before their rows had been compared with the truth.

## Options

| Option | Outcome |
|---|---|
| Make frames and seal them more cheaply | Rejected by argument. Sealing is the product's own work, and a thousand processes wake 78 times a second each, whatever they carry. |
| Write batches straight from the emulator's packets | Rejected by argument. It would be a second sealer, and its evidence would drift from the first's. |
| Record what live probes seal, and play that inside `Probe` | A trial took 0.6 cores a million. But recording ran in real time, so it needed the very cores that were lacking, and it put the rig's code in the product. |
| Play one short recording round and round | Rejected by argument. Digests would recur, which the matcher takes for identical packets. |
| **Seal on a made-up clock, and play through the spool and uplink alone** | Kept. Recording needs no more cores than there are, and the product has no code for it. The price is that `demo/players/player.cpp` repeats about 50 lines of a probe's wiring. |

A cache needs to know when it is outdated. A hash of the program would record again after each change to the collectors, which is when the cache is wanted.
So the key is a hash of what this build seals of one light second at two sites, with the scenario's text and size. That can miss a change which only shows under load. The check against the truth is the backstop.

## Cost

`sojourn bench --duration 20 --flow-seconds 1` on 6 cores of a crowded machine, with seeds 911 to 913, real and recorded in turn. Every answer was right in all twelve runs.

| Load | CPU seconds for a million records: real probes | With players | Recording, once | On disk |
|---|---|---|---|---|
| `--sites 20 --fraction 0.35`: 80 probes, 0.7 M records/s | 4.62, 5.28, 5.09 | **0.81, 0.80, 0.85** | 2.4 to 2.8 | 20 bytes a record |
| `--scenario backbone --sites 40 --fraction 0.03 --collectors 3`: 100 probes, 0.14 M | 24.4, 22.3, 20.5 | **3.9, 3.9, 3.4** | 8 to 11 | 58 |

The figures include the real probes of one site in twenty, and their generators. They leave out the relay, which took 0.2 to 0.5 cores.
With real probes the 6 cores were full, frames came up to 5.9 s late, and the first load's p99 was 4.6 to 7.4 s. With players it was 2.3 to 2.4 s.

On an idle machine of 32 cores, with disks in memory, the whole reference load ran for 20 s with seeds 9201 to 9203, real and recorded in turn. Every answer was right, and each comparison with the truth took 4.2 to 4.4 s.

| Measure | Real probes | Players |
|---|---|---|
| CPU seconds for a million records | 4.09, 4.00, 3.91 | **0.57, 0.53, 0.54** |
| The relay's cores, beside that | 1.0 to 1.1 | 1.3 to 1.4 |
| Collectors' steady cores | 7.5, 7.7, 7.3 | 7.0, 6.3, 6.4 |
| Time to final, p99 | 4.5, 2.7, 2.6 s | 2.4, 2.4, 2.4 s |

So collectors take about an eighth less CPU beside players, probably since they share fewer cores and caches. Do not compare their figures across the two rigs.

All 400 sites at `--fraction 0.01` also ran there, once. The rig took 3.4 cores, and the relay 2.8. The twelve collectors took the other 26, and were late, with a p99 of 21 s. Every answer was right.

**`ten-sites` at the reference load has not been seen to finish with this rig.** The one try was stopped after 340 s, with its logs lost. Its CPU time suggests that most went on recording, which then took the rig's nine parts in turn, some on one core. They now run at once.

Single runs, for the players alone:

| Load | Cost |
|---|---|
| 20 busy players, at 62,000 records/s each | 0.18 cores for a million records/s |
| 950 nearly idle ones | 0.15% of a core each, where a real probe takes 0.9% |

From those, the whole backbone should need 10 to 20 cores of players, about 5 for its real probes, and about 50 GB for 30 s. **That is an estimate: nothing ran at that size.**

## Are players like probes?

- With the same seed, the first load gave the same losses and the same stored bytes within 15%. Wire bytes were 11.7 to 11.8 a record, against 11.7 to 11.9. The collectors' steady cores were 1.95 to 2.02, against 1.89 to 1.99.
- Real probes gave seven rows an untrue `offload` in one run. Players with that run's hash secret gave the same seven, each time, which is how that bug was then mended. With another secret they gave none.
- In `leaky-mirror`, the leaky tap's player passed on its notices, and every count of the check equalled that of real probes. Both fell short of the goal on north to ops, with 11 of 15 losses hidden. That was not traced.
- A small backbone on 3 cores was overloaded. Players then kept 8.2 of 10.2 M records, beside real probes that thinned theirs, and every answer was right.

**A wrong guess:** that reports would depend on absolute time only through their headers. A test that sealed one run at two dates showed otherwise. A sampler's periods are powers of two of its clock's nanoseconds, and a few traces are drawn by a hash of their stamps.
So a player's periods are out of phase with a real probe's, as those of any probe with no clock source are. Reports moved by a multiple of 2²¹ s are equal but for those traces.

## Finishing the check

It had three reasons not to finish.

| Cause | Change |
|---|---|
| The wait for final rows worked out a route's whole truth at every try, twice a second, on the cores that the backlog needed | It looks only at the rows, and asks the truth only where a second has none |
| The machines of a rig stopped at a set time | They stay while the reader holds a port open |
| An overloaded cluster was given 30 s more, and then nothing was checked | The wait goes on while readers still get new rows |

The gain of each by itself was not measured. The comparison takes 0.6 to 0.8 CPU seconds for a million records at the reference's mix, so 30 s of the backbone should take a quarter of an hour of one core, or more with its flow rows.

## Sizing

`plan` took one rate for every probe, and a full mesh. For the backbone's 400 sites at 100 packets/s and automatic rates, it asked 9.6 TB of each of twelve collectors. With `talks_to` at the spokes it asks 288 GB.
With each site's rates too, it finds 40.5 M records/s, and asks 18.6 TB, of which 13.7 are 30 days of flows' minutes.
It also asks for 4.8 cores each, **which is far too few**: its constants were fitted with no hubs and no NAT, and such records now take over ten times as long. They should be fitted again once judging is rebuilt.
