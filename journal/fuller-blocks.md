# Fewer, fuller blocks

**Problem.** A round of commits began as soon as anything had settled, up to 33 times a second. Each costs three syncs, four messages and a write to etcd, however little it carries.
etcd took 0.65 cores at the reference load.

| Option | Outcome |
|---|---|
| A common beat of 250 ms | Not built. It would add up to 250 ms to the slowest rows too, and calm p99 must not rise. |
| **Wait up to 180 ms, but never beyond the age at which the slowest 3% settle** | Kept |
| `GOGC=400` for etcd | No gain: 0.28 cores against 0.24, and 94 MiB against 55 |

`count_work`, on the two loads of [active lanes](active-lanes.md), whose changes are also in "after":

| | 100 sites, before | After | 200 sites, before | After |
|---|---|---|---|---|
| Blocks | 984 | 464 | 735 | 339 |
| Writes to etcd | 93 | 55 | 76 | 46 |
| Keys written | 2,172 | 1,132 | 1,623 | 831 |

`sojourn bench`, one run each, on a shared machine at a load average of 100 to 170. Frames reached probes up to 1.2 s late, so times are rough.

| Load | What changed | etcd's cores | p50, s | p99, s |
|---|---|---|---|---|
| `--sites 40 --fraction 0.1` | This alone. The run before was starved. | 0.47 to 0.39 | 1.77 to 0.76 | 16.1 to 3.4 |
| `--sites 24 --fraction 0.05` | This, active lanes, and input in groups | 0.38 to 0.24 | 0.55 to 0.65 | 3.24 to 3.26 |

We had expected a tenth fewer stored bytes. There was no gain: 7.3 to 7.5 a record, and 8.6 to 8.7.

**Left.** etcd's three members take 0.08 cores with no collector, and 0.14 with idle ones. Most of that difference is probably the read of all heads, twice a second.
