# Finding incidents

The list must be the same on every collector, good to 2 s, and kept for 13 months, while seconds are kept for a day.

| Option | Trouble |
|---|---|
| A leader finds them and commits them | A second kind of agreement, with failover and backup of its own. A backlog would reopen what it had closed. |
| Find them in the seconds on each request | A day is 10^9 rows, and last week's are gone |
| Keep a trace of the seconds in each path's roll-up, and search on request | Chosen. It is replicated, backed up and expired with the roll-up, and a better rule applies to the past too. |

A trace may keep only what a second shows by itself, or replicas that have rolled up different amounts would disagree. It has each
minute's volume, the seconds that lost 0.5% or more, the median delay in 2 ms steps, and blind spells.

## What the made-up days showed

All are `incidents_bench`. The first two rows are of 20 and 14 sites, and the others of 40.

| Change | Found of 143 | Repeats | Invented | Bytes a path and hour |
|---|---|---|---|---|
| First version | 143 | 5,603 | 22,747 | 2,046 |
| No delay for `end_to_end`; an episode must outlast the path's habit | 142 | 1 | 0 | 940 |
| The same at 40 sites | 142 | 11 | 0 | 900 |
| Outages' seconds left out of the search for bursts, and no dips bridged on such paths; three new seeds | 143, 141, 143 | 3, 1, 1 | 0 | 910 |
| A burst of up to 40 losses joins any stronger one that it overlaps; three more | 143, 143, 141 | 0 | 0 | 920 |

The first version judged noise by the typical change between seconds. The median of traffic on two routes is steady and then jumps, so
every jump was an incident; `sojourn demo` showed the same. The least delay does not jump, but it misses a queue that voice
bypasses. Counting the short excursions gives the chance of a long one, at no cost to a quiet path. The `wan` paths on two routes were
added to the made-up day in that same step, so that dropping `end_to_end` did not just hide the case.

For loss, no fixed threshold suits both a path of one sample a second and one of ten thousand. A ratio of likelihoods does, and
the number of path-seconds in a day sets its threshold. A low trial rate finds weak bursts but lets stray losses hang on to their
ends, so each is weighed again at its own rate.

The made-up days draw rows and not packets, and were written with the rules, so they cannot show what the matcher does to a real fault.
So the demo played real frames for 8 sites through a cluster, with seven faults in 140 s. All were listed with their carrier or probe, and
within 2 s but for the end of a clock's step, which has no clear one. It also listed a blind tap's partner for a second, which is now left out.

## Cost

A trace is larger than the rest of a path's hour. Readers that do not need a trace step over it. Larger roll-ups also exposed a
fault in expiry: minutes over their share could not go while their seconds, under theirs, stayed, and the cap was overrun.

What a roll-up keeps for incidents takes about 0.9 kB for each path, probe and hour of `wan` and `end_to_end`.

## Two cases that no rule separates

Rows, and a report's figures, are right in both.

**Chance bursts during a long loss** look like the parts of it that stood out on thin paths. `build/tests/reports_test --gtest_filter='IncidentErrors.*'`
gives one of 12 sites 10% loss for ten minutes, and adds unrelated bursts of 3 s on paths between the others. In 200 trials, this share of them joins the long incident:

| Paths with the long loss | 1 burst | 3 bursts | 6 bursts |
|---|---|---|---|
| 2 | 17% | 19% | 19% |
| 6 | 0 | 0 | 60% |
| All 22 | 0 | 0 | 0 |

Those paths were busy, and [now none joins](final-figures-that-stay.md#bursts-in-a-long-loss). The case remains on thin ones.

**A thin path that turns busy and loses packets** may have lost as much all along. These are the surges listed out of 100, each of ten minutes at 200 samples a second:

| Samples before it | The loss is new | It was steady at 5, 7, 10 or 20% |
|---|---|---|
| 30 | All from 5%, and none up to 3%. At 5%, 69 are listed in several pieces. | 84, 71, 58, 11 |
| 150 | All from 5%, and none up to 3% | 26, 8, 4, 0 |
| 900 | All from 2% | 0 |
