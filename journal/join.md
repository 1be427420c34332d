# The join, and the matcher's speed

**Problem.** The goal is 8 times DuckDB from slices to rows, about 40 ns a record. The first matcher took 440 ns on
files and 2,400 ns as a collector calls it, which is ten cores at the reference load. It held 1,175 bytes for each record
a second, over 2 GiB a collector with one collector down.

`batch` and `live` below are the two modes of `build/bin/matcher_bench`, in CPU time on one thread of an AMD EPYC.

## Hash table against sort and merge

Both join each slice once into the same groups. The second (03db217) sorts the keys of all new slices with one counting
pass, and merges them into the sorted keys of the window. Three alternating runs on a busy machine, in ns a record:

| | `batch` | `live` | Bytes held for each record a second |
|---|---|---|---|
| Hash table | 119, 122, 116 | 276, 281, 312 | 187 |
| Sort and merge | 135, 121, 126 | 273, 269, 320 | 196 |

I expected the merge to lose badly, since it copies the whole window on every call. It nearly ties: a lane's keys are
cold each time, and a copy reads them in order. The hash table stays because it is a little smaller, its cost does not
grow with the loss wait or the number of calls, and forged digests cannot make it quadratic as easily.

A third design, a small table for each second with the window streamed past it, was argued and not built. The search for
strangers needs the whole window joined, and every second with a missing packet needs that search.

## What mattered more than the join

| Step | Why |
|---|---|
| 16-byte sightings in 80-byte groups, in pages that are freed whole | The first layout had a small vector for each stage, and undid every insertion when a slot expired |
| A bit for each group seen exactly once at every stage | The searches for strangers, blind taps and echoes skip such groups |
| A short path for plain packets | Twins, copies and losses are judged apart |
| Only the fastest and slowest packets shown to the clock solver, unless anchors are in doubt | It was given every packet |
| [Early finality](when-to-finalize.md), and no provisional rows at later checkpoints | Each segment was judged four times |
| jemalloc | One run each: `batch` went from 271 to 184 ns, and `live` from 887 to 670. The baseline below uses glibc's allocator |

On an idle machine, three alternating runs of each, with `live` running beside the comparison:

| | Matcher, M records per CPU second | DuckDB 1.5.1 | Ratio | `live`, ns a record | Bytes held |
|---|---|---|---|---|---|
| `baseline` | 2.15 to 2.33 | 2.98 to 3.21 | 0.72 | 2,376 to 2,434 | 1,175 |
| ef2a590 | 5.45 to 6.86 | 2.90 to 3.20 | 2.12 | 302 to 417 | 208 |

Rows, packets sent, packets matched and the sum of all p99s equal DuckDB's in every run. The load keeps each packet in
one second from its first probe to its third, because the query files every segment under the first probe's second.

## A wrong belief

I added prefetches in five places and credited them with gains. Late on, a profile put 31% of the join on one load that
was supposedly prefetched. GCC treats a function that holds only `__builtin_prefetch` as free of effects, and had deleted
most of them. With an instruction that it must keep (853f29a), `live` fell from 477-596 to 366-469 ns in four pairs of
runs on a very busy machine. `batch` showed no change above the noise.

## The goal is missed

Twice DuckDB is a quarter of the goal. In `batch`, before that last fix:

| Part | Share |
|---|---|
| Finding groups and storing sightings | 31% |
| Following packets, and the horizon | 18% |
| Row statistics and row objects | 17% |
| Tallies | 12% |
| Decoding | 9% |
| Clocks | 6% |

No part is large enough to give a factor of four. Decoding and row statistics alone take the whole 40 ns. Next I would
follow all four segments in one pass over a second's groups, where each segment now makes four passes of its own, and
decode straight into the join. That might halve the cost. Eight times would also need rows that stay in columns.
