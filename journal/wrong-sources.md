# A source that its site contradicts

**Problem.** `clock-contradicted` was right at 3 sites and wrong at 16. A `wan` verdict reads no edge, so only the lane's own packets could expose a hand-off's clock, and a thin lane often has none coming back.
A lie beyond the window also read as loss, and its strangers got healthy taps accused on all their lanes.

| Option | Outcome |
|---|---|
| Every `wan` verdict reads the edges | Not built: a dead edge would hold the carrier's rows for 6 hours |
| Only a one-way or thin lane does | Not built: the same, for most lanes of a large network |
| A probe that two other sites contradict is the liar | Not built: two liars would condemn every good clock |
| **Scouts compare a site's hop samples, and the liar gets a notice** | Kept. [The manual](../docs/clocks.md#a-source-that-its-site-contradicts) has the rules. |

## Figures

Wrong rows in two seeds at 16 sites, sampled 1 in 16, with strict seconds. "Before" is c1abcd0a. A clock is off by half to all of the figure.

| Wrong clocks | Before | After |
|---|---|---|
| One hand-off, 700 ms | 50 delays outside their bound, 16 untrue reasons | None |
| The same at 40,000 packets a second | 6 and 9 | None |
| One hand-off, 5 s | 519 with false loss, 450 untrue reasons | None |
| All four of a site, 5 s | 104 with false loss, 1,625 untrue reasons | **9 and 378** |

Three fresh seeds each of 700 ms, 2 s and 5 s at a hand-off, and of 5 s at an edge, had no wrong row. With 60 ms, two of eight had an untrue reason. Both were then mended, so they are no longer fresh.
At 5 s, about 2% of the losses owed on other paths are still hidden.

## What the notice alone did not end

- **Traffic that begins at the early probe.** Its strangers come before any packet can show the lie. They now accuse nobody while no other stage has any traffic.
- **Scouts made false notices beside the liar**, since they read no reviews. They now note the lie beside its batches.
- **A lie of about 50 ms passed for being on time**, because witnesses' times are rounded, and its last witness was then a stranger. We first blamed the audit within a site, and then the ledger's lead. Neither change did anything.

## All of a site's clocks

We took the last line above for clocks that agree with each other. They do not: the emulator draws an offset and a sign for each probe. So there were two bugs, and the first hid the second.

- **Clocks that are each wrong bore each other out.** A hop that seemed to take seconds counted as a sound one. And a verdict that doubted only some of its near probes read no notice at all.
- **Clocks that are wrong alike** show only between sites. Both sites now get a notice, and each lane [weighs it](../docs/clocks.md#sites-that-contradict-each-other) against its own packets.

Wrong rows in seeds 1 to 4, as above. We tuned on these seeds.

| Step | 700 ms | 2 s | 5 s | 12 s |
|---|---|---|---|---|
| 6f82b7fd | 0 | 59 | 668 | 5,144 |
| A notice between sites, by a vote of whole stages | Not run | 51 | 647 | 3,075 |
| By each pair of probes, and slow hops bear nobody out | Not run | 0 | 9 | 35 |
| Leads that differ show a site to be divided, and ended captures are compared too | **67** | Not run | 9 | 35 |
| Every loss is checked against the notices, and one third site cannot degrade a usual delay | 0 | Not run | 0 | 0 |

Seeds 101 to 104, which we had not seen, had no wrong row and hid no owed loss at any of the four sizes.
The 67 were good clocks, degraded on a satellite lane that was slower than the lie. Telling both sites and heeding it on every lane was not built: one liar would hide all loss at its hub.

## A lie's first seconds

| Option for live rows | Outcome |
|---|---|
| All wait the whole loss wait | Not built: every healthy row would be final 2 s later |
| Wait if the lane's fastest delay has moved | Not built: a thin lane has nothing to compare, and would always wait |
| **Wait only if the site's batches contradict the source, or some have not come** | Kept. The row still reads only its own probes' notices, so it is the same whichever way it settled. A dead edge now costs its site's `wan` rows the loss wait. |

The vote of three in four took over 2 s to turn, so a hop's latest packets now count by themselves. In a backlog every row with a delay and a source waits for its review.

## Lies of over 14 s

Time beyond such a capture's stamps read as `not_capturing`, though the probe was capturing.

| Option | Outcome |
|---|---|
| Say `inconclusive` beyond every file's stamps | Not built: captures that were merely started apart would lose their true reason |
| Scouts read further back | Not built: memory grows with the lie, and some lie is always larger |
| A replay's early seconds wait until all of it is scouted | Not built: nothing would be final until then, or for 5 minutes |
| **`analyze` compares whole captures, and gives the usual notices** | Kept. It costs one more reading, only where no chain of lanes bears two clocks out. |
| **In a replay, an unknown lead casts doubt on captures' ends for a day** | Kept. It has its own trait, since the usual notice would hide that day's long outages. |


- These are limits, each with a `test_two_truths_*`: a lie that no packet on any lane shows, captures that a lie parts wholly, a small lie between two sites, and a replay's seconds that are over 15 s before the captures meet.
- A cluster does not measure a lie of over 14 s. It gives no loss where a busy lane of the site shows it, but its reason is `inconclusive`, which names no clock.
  Asking for the same flows at both ends missed lanes of short flows, which said `packets_rewritten`. One end of a flow is now enough, and strangers prove no edit between files while nothing crosses.
- A notice that does not reach a live probe within the loss wait comes too late, as a leak's does.

**Tests.** `tests/system/test_wrong_sources.py`.
