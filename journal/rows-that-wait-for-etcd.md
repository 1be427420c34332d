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

## Details that were not foreseen

- The metrics count verdicts at their commit, with every delay of a path and the flows of watches. So a cut-down verdict
  is packed beside the sheets. It was hoped that the sheets would do.
- A sheet holds several segments, and cannot be split. So a settlement turns final whole or is judged again, and a job no
  longer asks for what has settled just to make its draft whole.
- The board keeps flows only for live seconds. One test had counted on their lasting 10 s, and now looks every second.
