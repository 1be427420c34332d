# Where saved input lives

A collector writes about 70 MB/s of slices at the reference load, syncs them before each acknowledgement, reads a third
of them once, and deletes nearly all within 20 s. A few lanes may wait 6 hours. The design left open whether that belongs
in RocksDB or in plain files.

## What was built

Both stand behind `InputStore`, and `input_store_bench` drives them alike: 60 s of 160 probes' batches of 110 kB, synced
in groups of eight, read back for 16 shards, and swept every second. With `held`, one site's lanes never finish.

- **Segments.** Append-only files, deleted whole. One that lingers is rewritten with the waiting lanes only.
- **RocksDB 7.8** (commit 5b26105). Keys start with the slot, one value for each shard, no compression, a recycled log,
  dead files dropped by range, and finished lanes deleted key by key when some wait.

Three alternating runs on a shared 32-core machine, 4.2 GB a run:

| | CPU seconds | Bytes written per byte | Append p99, ms |
|---|---|---|---|
| Segments | 8.8, 8.8, 8.0 | 1.02 | 12.8, 6.5, 6.8 |
| RocksDB | 23.7, 24.0, 21.9 | 2.02 | 24.8, 26.1, 21.6 |
| Segments, held | 9.0, 9.6, 8.1 | 1.03 | 12.2, 6.1, 7.4 |
| RocksDB, held | 27.5, 28.9, 27.7 | 2.58 | 25.0, 28.8, 28.3 |

Segments take 0.14 of a core at the reference load and RocksDB 0.39, on each of three collectors, against a goal of one
core each for everything. RocksDB writes all to its log and again to tables that nobody reads. It also needs a real
folder, so the simulation could not have run it on a fake disk. Segments won, and cost about 400 lines of our own.

## The first segment format was wrong

It saved a batch as one checksummed record, and kept the last 3 s decoded in memory. That was fine until a collector fell
behind the cache. Each of its 16 shards then read and checksummed the whole batch for a 48th of it, and indexes that had
been evicted were rebuilt by reading whole files. In a collapsed collector, XXH3 and the kernel's copy took 42% of the
CPU.

Now each shard's slices are a record of their own, and a label follows them. The label comes last so that a torn write
cannot leave a batch listed that is not all there. A shard's read became two small ones, cheap enough to delete the cache
and the 192 MiB that it could hold.

## A full disk was a deadlock

The first rule refused all input below a reserve. But input is deleted only when it is final, and what it waits for is
more input: a returning site's backlog was refused by the disks that its absence had filled. Below the reserve a
collector now takes only slots older than its newest, and pulls oldest first.
