# A doubtful copy is outside `sent`

**Problem.** A sighting that might be a copy was an unknown packet, and so counted in `sent`. Every doubtful case needed a guess, and either guess could be wrong
([K16](bugs/K16.md), [K25](bugs/K25.md), [K26](bugs/fixed/K26.md), [provisional-copies](bugs/fixed/provisional-copies.md)).

**Decision.** Such sightings are `repeats`, and the truth lies from `sent` to `sent + repeats`. Probes record two facts that the matcher had guessed: how far a tap's copies trail, and that a record's bytes passed long before.

The checker grew stricter. One copy in `sent` is now a `double_count`, where 1% were allowed and some were not owed at all. A repeat that is a distinct packet is undecided.
The figures below were taken with no limit on the true copies left as repeats. [That goal is back](twins-tail.md).

## Figures

Each is 0.6.0 under its own checker → now, in one run. The later figures include other changes to the matcher.

| Mixes | With a wrong row | Packets decided | Owed losses found |
|---|---|---|---|
| 300 with a heartbeat over two carriers, past a trailing tap, or both; seen while tuning | 31 → 2 | 87.1 → 86.0% | 85.287% in both |
| 300 more, of which 7 led to fixes | 34 → 3 | 87.9 → 86.5% | 90.309% in both |
| 300 more, of which 7 showed the same degraded clocks | 44 → 2 | 87.3 → 85.9% | 94.171% in both |
| 400 ordinary ones with copies, from 51000000 | 0 → 0, and 11 → 4 short | 95.8% in both | 99.996 → 99.991% |
| 400 with three faults and a trailing tap, from 53000000 | 6 → 5 | 93.4 → 93.5% | 99.18 → 98.29% |
| 401 thin ones with a leak and many twins, from 52000000 | 18 → 10 | 90.2% in both | 99.88 → 99.82% |

The seven mixes of the fifth line that found over a point less all have IPsec or a moved subnet, so we put that down to the new loss rules.
Identical beats are owed no fate. With theirs, the mean share of losses found in the third line fell from 72.3 to 69.9%.

## What each step gained

| Step | Gain |
|---|---|
| Repeats, and no fate for a stream whose frames mingle with their copies | First line: 31 → 18. Six of the 18 were new, since the checker was stricter. |
| The probe's word wherever the lane's own packets do not deny it, and a hint where it has seen too few | 18 → 6 |
| Every probe's frames of a flood are repeats | 3 mixes of the second line |
| A site knows that copies come in by its repeated hop samples too | All 16 mixes with good clocks degraded |
| A late repeat is a copy only if the first sighting came in time | Mix 7712496 |
| Notices from other lanes, asked only for an odd or spare arrival | Last line: 14 → 10 |

## Tried, and not kept

| Option | Why not |
|---|---|
| Give up on every stream over two carriers in `ingress` | It deleted about 120 lines more, but hid the 34 real losses of `AHeartbeatOverBothCountsOnceInIngress`, which the carriers' delays do show. So the tracing stays, and repeats are what follows when it fails. |
| Count one probe's beats in every stream that cannot be traced | Argued only. A traced second counts a beat at its first copy, and the next second would count it again at the slower one. It is done only where no second can trace. |
| Ask for notices wherever a lane has twins | 10 → 8, both false duplicates. But decided packets fell from 99.9959 to 99.9929% of those owed, and nearly every second of a backlog would wait for its review. |

So `twins` shrank by only about 100 of its 5,358 lines. What went: copies behind a rewrite, a tap's habit by hop samples and witnesses, and a rhythm through a second carrier's copies.
The rules that are left give exact answers from evidence, which a range would lose.

## Left

[twins-tail](twins-tail.md) traces the mixes that were still wrong.
