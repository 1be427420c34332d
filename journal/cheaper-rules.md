# Rules that leave plain records alone

**Problem.** Judging was the collectors' largest cost. Joining and tallying were already tight loops, but many rules read the
whole window again for each segment and second, and every watched packet met every rule.

## Method

`count_work` ran five loads while its calls of `Matcher` were recorded. A scratch program replayed them on one thread and encoded
each verdict. It left out the first three or four seconds, whose windows reach back before the capture, so that no packet is plain.
An earlier profile with those seconds pointed at the wrong rules. Instructions are Callgrind's, for one matcher in 13.

| Load | Instructions a record, before | After | ns a record, before | After |
|---|---|---|---|---|
| Reference | 3,416 | 2,423 | 524, 665, 767 | 620, 433, 524 |
| A quarter of it, at 40 sites | 6,904 | 4,821 | 1,329, 1,092, 1,176 | 1,205, 997, 838 |
| Six sites, a tenth watched at 1 in 1 | | | 3,123, 2,525, 3,016 | 1,039, 754, 942 |
| One pair of sites, 2 M records/s | | | 520, 603, 684 | 245, 589, 238 |
| `wide.toml` | | | 33,181, 22,629, 29,494 | 20,214, 22,502, 11,950 |

The runs alternated on a shared 32-core machine at a load average over 150, so **the times are rough**. Fresh pages took from 1% to 56% of a run.
For the watched load and the pair, the new runs skip one more second than the old.

## Each change

In millions of instructions, within the function named. The reference load took 6,046 in all, and its quarter 3,346. Some functions call others in the table.

| Change | Function | Reference | Quarter |
|---|---|---|---|
| Repeats are found among the irregular groups. Votes are taken only when they can matter. | `Doubling` | 908 to 103 | 160 to 27 |
| Sightings that are far apart need no sorting into copies | `find_passages` | 868 to 130 | 175 to 32 |
| A sole sighting votes at once | `habits_of` | 278 to 122 | 186 to 83 |
| Asked once for a stage | `may_trail` | 164 to 19 | 113 to 15 |
| A page knows which twins every stage saw equally often | `Strangers::seem_none` | 253 to 137 | 59 to 32 |
| Ordinary groups are witnesses at once, and `only()` is looked up | `Neighbours` | 217 to 135 | 149 to 91 |
| Sorted lists are merged, and a block remembers that its witnesses were sent | `strange_witnesses` | 12 to 5 | 252 to 38 |
| Stops unless some arrive at two probes | `missed_witnesses` | 6 to 1 | 96 to 6 |
| Asked only about TCP loss, and sorts numbers | `probes_that_lengthen_segments` | 0 | 178 to 86 |
| A block keeps its decoded places | `Places::counts` | 119 to 41 | 21 to 12 |
| Its own slot is searched first | `unshared_of` | 106 to 44 | 59 to 24 |
| A batch remembers that its whole site was compared | `lie_within_site` | 91 to 28 | 74 to 26 |
| Twins in a row no longer prompt it | `count_companions` | 67 to 1 | 9 to 1 |
| No branch on a flow's first packet | `find_overtaken` | 176 to 146 | 49 to 42 |

Fetching tallies ahead saves few instructions, but cut the pair's encoding from 734 ms to between 281 and 379.

## Watched packets

A packet that only its flow's row counts is now plain too. A trip has no room for a rate, so that holds only for the network's densest watches.
The profile then showed a ledger of the whole window for each lost watched packet. It is now opened only if something may be rewritten, or came from outside.

At first twins were weighed against the extremes of all plain packets. That left more twins untimed, and changed rows in 11 of 60 mixes with watches.
They now go by the even sample's extremes, as before. Three of the 60 still differ, in 266 rows: bounds by a few microseconds, and a few packets
between delivered and unknown. The 60 have the same numbers of wrong runs and short paths as before. `analyze` lists a second's flows in another order where some are watched or thinned.

Of 387 other mixes and named cases, 386 gave the same rows. The other differs in its legs, which changed at the same time.
Two loads with automatic rates could not be compared, since the probes' thinning changed too.

## What is left

**The aim of several times cheaper was missed for unwatched traffic.** No function now takes over 3.3%. Of the reference load's instructions, encoding takes 19%,
clocks 16, twins 20, joining 12, tallying 11, picking plain packets 6 and the loss rules 5.

- Each segment samples its own witnesses and habits, at its own horizon. Sharing them would change which are drawn, and so some rows.
- One blind moment at the near stage makes no packet plain for a whole window, at several times the cost.
- One pair of sites at 4 M records/s needs about a whole thread. Its directions would have to be judged apart to be final in 3 s.
- Stored bytes are unchanged, at 3.7 a record.
- **DuckDB.** `bench/matcher_vs_duckdb.py` gave 7.25, 10.65 and 6.74 M records per CPU second, against 3.25, 3.42 and 2.99 for DuckDB 1.5.1. That is 2.2 times, and the goal is 10.
  One run before these changes, at half the load, gave 7.04 against 2.89. So no gain is shown there.
