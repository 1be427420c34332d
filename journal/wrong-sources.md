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

## Left

- A whole site that is wrong by seconds, in files. Its probes agree with each other, and no collector's clock checks them. On one-way traffic that is a limit (`test_two_truths_a_lone_probe_*`). We did not check that all 9 rows above are of that kind. `tests/known/mixes/wrong-sources-*` is another seed, with 26.
  The untrue reasons that we read are `not_capturing`, where the site's captures seem to end early, and `tap_missed_packets` before any packet has come back.
- A live row with nothing missing settles before a new notice comes, and a backlog's does not wait for the review unless it seems very slow.

**Tests.** `tests/system/test_wrong_sources.py`.
