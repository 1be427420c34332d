# One memory budget

**Problem.** Caps of 96, 128 and 256 MiB had no sum, joins had none, and faults at the reference load took up to 1,121 MiB ([K82](bugs/K82.md)).

| Option | Verdict |
|---|---|
| Count every allocation against the budget | Not built. [Heap profiles](catch-up-memory.md) show many small holders, and the allocator's spare pages would be missed. |
| Measure the resident size, and make the largest holder give way | Chosen. Joins are a cache, so dropping them changes no row. |
| Drop a shard's joins, and read them again at its next try | Not built. A shard tries four times a second, and would read five seconds each time. |
| Let such a shard take a turn every 3 s | Built in 48ba6e31, and replaced: it gave false loss (below). It reads about eight seconds to judge three. |
| A turn every second, which also tries the fresh seconds | Chosen |

The smallest shards go first. The largest would need the same room in its turn as it holds now.

## Measured

Three collectors at a quarter of the reference load (`--sites 10`) with a quarter of the budget, 256 MiB. That is harder than the full size, since an idle process takes 38 MiB.
The resident size was read four times a second. One run each, on a machine whose load average was 100 to 200. With no budget, the calm load took up to 296 MiB.

| Largest collector so far, MiB | 48ba6e31 | With the three changes below (0811b2ff) | Also no huge pages at all | Or none above 84% (kept, 0c60e1c2) |
|---|---|---|---|---|
| Calm | 231 | 221 | 221 | 222 |
| One collector killed, and back | 269 | 248 | 232 | 228 |
| Six sites return after 15 s | 284 | 273 | 244 | 252 |
| Eight readers of 50,000 rows | 420 | 329 | 281 | **281** |

In the first run, 26 shards of each survivor took turns, and the paths that were not cut were final within 7.4 s. But the backlog and the readers made the collectors ask probes to thin, which neither may.
The backlog then waited for calm, and took 50 s. So:

- Memory counts as overload only if one shard's live joins take a quarter of the budget. Otherwise thinning would free little.
- A page of rows is cut to the room that is left.
- A run of the backlog makes room before it starts, and above 91% one job runs at a time.

In the later runs nothing thinned, no answer was wrong, and those paths were final within 6 s. Huge pages save [a tenth of the CPU](allocator.md#huge-pages), so they go only when memory is short.

**The goal is missed** for greedy readers, by a tenth at this size. A row's 128 MiB of open sheets, a scan's 24 MiB of stretches and the stream's 24 MiB are still fixed caps.

## Turns must be quick enough for notices

Joins are not only a cache. A lane also finds leaky taps for other lanes, whose verdicts do not wait for it. To try that, a build's gauge was fixed at 900 MiB, so that all shards but the largest took turns.
A tap then began to miss a tenth of its packets, which only its lane with a third site could show.

The last two columns are of `bench --sites 12 --fraction 0.3 --duration 25 --readers 4`, run alternately on a busy machine. With no shortage, one run took 1.03 cores and had a p99 of 2.4 s.

| A turn every | False losses | Collectors' steady cores | p99 to final, s |
|---|---|---|---|
| 3 s | 71, 41 and 20 | 1.59, 1.52, 1.36, 1.57 | 4.7, 4.9, 4.5, 4.6 |
| 1 s | None in eight runs | 1.28, 1.23, 1.32, 1.33 | 3.0, 3.0, 4.9, 3.0 |

We expected quicker turns to cost twice as much. They did not at this size, and we did not find out why. The table of memory above is from the slower turns.
Making every probe's losses wait for a review instead was not built: that can take 7 s, to which turns would add 3.

## The budget must carry a lost collector

**Problem.** The first runs at the reference load showed that the budget gave way where 0.6.0 had simply fitted.
`sojourn bench --duration 60 --flow-seconds 1 --seed 9127 --kill-collector-at 35` on a quiet 32-core machine, three runs each:

| | 0.6.0 | 060d1528 |
|---|---|---|
| Collectors' steady cores | 5.3 to 5.9 | 7.9 to 8.2 |
| Time to final after the kill, p99, s | 2.4 to 2.6 | 4.8 to 5.0 |
| Largest collector before the kill, MiB | About 705 | About 790 |
| At its peak | 962 to 986 | 901 to 906 |
| Stored bytes a record ([classes](classes-of-a-path.md#what-they-cost)) | 3.04 | 3.64 |

Joins were dropped from 890 MiB on, and the peak was only 16 MiB above that. So 118 MiB were never used.

**What had grown.** We expected verdicts, which now hold a path's delays a second time, by class. In calm they are under 2% of the heap.
Heap profiles at `--sites 14 --fraction 0.33`, whose lanes are as busy as the reference load's, averaged 85 MiB at c1abcd0a and 93 at b7819950.
The largest rise was in the lists of blocks, from 10.2 to 12.9 MiB, against 16 for the groups themselves. Each block had gained room for thinned flows, and the lists doubled as they grew.
No other holder gained over 1.1 MiB. The allocator's own figures showed 29 to 37 MB more, idle in thread caches, whose settings had not changed.

| Option | Outcome |
|---|---|
| Blocks keep thinned flows apart, and their lists grow by an eighth (kept) | A peak of 275 MiB against 297, in one pair of runs that were both starved of CPU |
| Thread caches take nothing over 5 KiB (kept) | They hold 9 to 12 MB, and the peak is 167 MiB against 187. Steady cores were 1.19 against 1.13 in that pair, and 1.83 against 1.94 in a starved one. |
| From 1 GiB on, the marks leave half as much free (kept) | Pages are purged from 932 MiB, not 840, and joins dropped from 957, not 890. That leaves four times the overshoot seen above. Not measured alone. |
| Raise the marks of all budgets | Not built. One of 256 MiB is passed already. |
| Purge once a second while shards take turns (kept) | Freed pages were kept up to 840 MiB, but joins were taken back only below 800, so turns could outlast their cause. Found by reading, and held by a unit test. |
| Huge pages return 32 MiB below their mark, not an eighth below (kept) | Two survivors would otherwise go without them after one peak. Not measured. |

With `--duration 30 --kill-collector-at 18`, side by side at a load average of 120 to 185, one run each. These sizes reach no mark, so they show only the first two changes:

| Size | Build | Largest collector before the kill, MiB | Peak | Steady cores | p99 after the kill, s |
|---|---|---|---|---|---|
| `--sites 14 --fraction 0.33` | 0.6.0 | 174 | 213 | 0.83 | 2.28 |
| | b7819950 | 186 | 275 | 1.08 | 2.99 |
| | With the changes | 158 | 196 | 1.02 | 2.28 |
| `--sites 24 --fraction 0.59` | 0.6.0 | 335 | 423 | 1.96 | 2.51 |
| | With the changes | 314 | 427 | 2.37 | 2.67 |

So the peak is about 0.6.0's again, which at the reference load is close to the new marks. **A fifth more CPU remains**, and is not the budget's:
in calm at 14 sites, 0.6.0 took 1.13 cores, c1abcd0a 1.19 and b7819950 1.39.

At 71679a4c, with these changes, three runs at the reference load had a p99 of 2.38 to 2.40 s after a kill, and peaks of 937 to 941 MiB. The survivors took 6.9 to 7.1 cores, against 5.0 to 5.2 for 0.6.0.
Those runs lasted 45 s, with the kill at 20. Whether any shard took turns was not read.

## Time goes before memory

**Problem.** On 4 cores, `kill` took 25 to 55 s and peaked at 1,209 to 1,391 MiB. With a budget of 2 GiB it took under 5 s and peaked at 1,181 to 1,269. The budget saved nothing ([B103](bugs/B103.md)).

| Option | Outcome |
|---|---|
| A default of 2 GiB | Not built. The same collapse would wait at a higher load. |
| No turns at all | [Tried](idle-figures.md#the-causes): 10.6 s. A collector with idle cores would also lose its way of keeping a small budget. |
| **Save only in the ways that there is time for** | Kept. Turns need over half of the threads' time to be spare. After any lateness, live work runs for 30 s as if there were room. Neither figure was tuned. |
| Make a survivor 250 MiB smaller | Left to do. Only that keeps both promises. |
