# Settled rows wait for etcd as sheets in a file

## The problem

A settled verdict stayed whole in memory until its block was committed, at about 18 bytes a record where its sheets take
about 4. Each shard could hold 4 MiB of them in the tray, and 2 MiB more on the board. In an outage of etcd the tray
overflowed within seconds. Its oldest verdicts were dropped, made again for each reader, and judged once more when etcd
was back. So the outage doubled the cost of matching, and left a backlog as long as itself.

## The options

**Let the chain run ahead of etcd.** This was the plan: make each verdict a block at once, stage it on its staged parent,
and move the head over many blocks with one swap. It was designed, and not built, because it breaks five things:

- *Live seconds go first.* A chain is committed in order, so live rows would wait behind all of the outage's blocks.
- *Data beats a gap.* A retired probe may return while etcd is away. Its seconds would already be in blocks as unknown,
  and only dropping the whole chain from there on could replace them.
- *Two disks before the pointer moves.* A copy that was confirmed minutes ago may be gone at the swap, so each would need
  to be confirmed again.
- `recover` takes the longest staged chain for the newest. A long fork that was never served could beat a block that was.
- One block of a rival voids the whole chain. Roles do flicker as etcd returns, so the gain would often be lost.

**Keep the sheets, and link them into blocks only when a swap can follow.** This was chosen. A job encodes what it has
settled (`encode_settled`). While nothing can be committed, the sheets move to an unlinked file, which is never synced.
Readers take provisional rows from there. Blocks, swaps, `recover` and the messages between collectors are as they were,
so nothing depends on the level, and a block's bytes are the same. A rival's block costs only the seconds that it made
half final.

The price is that the rows are on one collector only. If it restarts or hands its shards on, they are judged again.

## What it gained

`CORES=0 bench/machines/rehearse OUT no-etcd '--sites 16 --fraction 0.15'`: etcd is away for 25 s, and a collector restarts
meanwhile. The builds were run in turn, on a machine that others kept at a load of 33 to 87. No row was wrong.

| | dd45f33a, three runs | With 4 MiB a shard in each round, one run | With 4 MiB a round, three runs |
|---|---|---|---|
| Largest collector before the fault, MiB | 168 to 171 | 170 | 168 to 172 |
| At its peak | 362, 364, 380 | 345 | 285, 301, 312 |
| Collectors' CPU seconds in the 30 s from the fault, where calm ones take about 40 | 56, 56, 54 | 50 | 44, 44, 43 |
| Live again, s | 3.4 to 3.5 | 3.5 | 3.4 |
| Backlog final, s | 4.6, 2.5, 2.4 | 3.5 | 2.4 |
| Runs that exit 0. The others had `served_late`. | 1 | 0 | 3 |

The CPU is the whole process's, rounded to a tenth of a core in each 5 s, and includes the restarted collector's judging. The
full load was not run.

The first version hardly lowered the peak. Memory was flat through the outage, and then every shard proposed 4 MiB at once, which
each replica holds several times over. The shards that are behind now share that much. The peak is still at etcd's return, and what is
left of it was not traced.

## Details that were not foreseen

- The metrics count verdicts at their commit, with every delay of a path and the flows of watches. So a cut-down verdict
  is packed beside the sheets. It was hoped that the sheets would do.
- A sheet holds several segments, and cannot be split. So a settlement turns final whole or is judged again, and a job no
  longer asks for what has settled just to make its draft whole.
- The board keeps flows only for live seconds. One test had counted on their lasting 10 s, and now looks every second.
