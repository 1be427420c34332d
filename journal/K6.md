# K6: `recover` may pick the loser of two blocks

State: open.

The project's own runs found it. Two blocks are proposed for one height, and etcd and every collector's power are lost within a sync of the
swap. Each is on two disks, and nothing says which was served.

Three fixes were worked through on paper, and none was built.

- Writing both off loses a second for certain, and mostly for nothing: the same state arises when neither swap landed.
- Saving the head before serving a contested block does not help, since the winner need not know of the contest.
- The later proposer can first void the earlier swap, and stage its block under a higher ballot. That is sound. But it changes the staged
  log's format, and adds a swap to every takeover and to every retry after a time-out.

If a disk with the other block turns up later, the two chains now become one ([core-6](core-6.md)).
