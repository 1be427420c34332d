# What probes gained in memory and CPU after 0.6.0

**Problem.** At the reference load the largest probe grew from about 50 to 81 MiB, and probes took 5 to 8% more CPU.

**Memory.** A heap profile had 16 of 25.5 MiB in `RepeatFinder`'s table, which remembers digests for as long as a verdict reads back. Its buckets now hold 16 digests and not 8.
For the same 1% forgotten, they can then be half full and not a third. So 8 MiB lasts for 32,000 samples a second and not 20,000, and 16 MiB for 65,000.

The largest probe in `bench --sites 3`, with all four run at once on a busy machine. One run each.

| Build | MiB |
|---|---|
| 0.6.0 | 44 |
| Before | 75 |
| Buckets of 16, and growth in one step | 69 |
| The same with no huge pages (not taken) | 57 |

The busiest hand-offs peak just over 32,000, so they still have 16 MiB. Without huge pages, `RepeatFinder::fold` went from 4.2% to 7.6% of the profile.
A size between powers of two would have to find a digest's new bucket from its tag, which would make false repeats about ten times commoner. That was not built.

**CPU.** Probes' instructions in `bench/counts/busy.toml`, from 332.8 million:

| Change | Saves, in millions |
|---|---|
| `read_trimmings` does not search the usual TCP options for SACK edges, together with the new buckets | 3.9 |
| `sizes_of` sorts words, together with the new buckets | 21.4 |

The second helps only probes with under 8,192 samples a second, and so not those of the reference load. There the growth is mostly in `fold`, which waits for that table, and in hashing cores. It has not been taken back.
