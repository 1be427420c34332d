# One memory budget

**Problem.** Caps of 96, 128 and 256 MiB had no sum, joins had none, and faults at the reference load took up to 1,121 MiB ([K82](K82.md)).

| Option | Verdict |
|---|---|
| Count every allocation against the budget | Not built. [Heap profiles](catch-up-memory.md) show many small holders, and the allocator's spare pages would be missed. |
| Measure the resident size, and make the largest holder give way | Chosen. Joins are a cache, so dropping them changes no row. |
| Drop a shard's joins, and read them again at its next try | Not built. A shard tries four times a second, and would read five seconds each time. |
| Let such a shard take a turn every 3 s | Chosen. It reads about eight seconds to judge three. |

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

**The goal is missed** for greedy readers, by a tenth at this size. The reference load with 1 GiB has not been run. A row's 128 MiB of open sheets, a scan's 24 MiB of stretches and the stream's 24 MiB are still fixed caps.
