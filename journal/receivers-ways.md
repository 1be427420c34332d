# A receiver's way through a multicast tree

## The problem

Model testers found some 25 wrong answers with hubs, circuits and multicast in 0.7.0, such as [hubs-11](bugs/fixed/hubs-11.md) and [hubs-23](bugs/fixed/hubs-23.md). Most had one cause.
The code guessed a receiver's branch from the packets that arrived in the window, and after 3 s of outage there are none.

The project's checks missed them because the emulator shares that model. Its groups leave by one carrier for all receivers, and pass one hub at most, and it has no PIM.
`tests/system/random_ways.py` draws a graph of circuits and a tree over it instead.

## The design

| Rule | Where |
|---|---|
| Each tap at a receiver or a hub remembers, for each group and source site, the last leave, join and arrival, with its hop limit | `probe/seal/group_memory`, `match/ways/signs` |
| A path counts only the sightings on a chain of circuits or carriers from the source to a hand-off that takes the group | `match/ways/group_ways` |
| A step loses a packet only if every dead end is one carrier's or one hub's. A dead end is a last sighting from which the packet could still have arrived. | [`match/legs/own_branch`](own-branch.md), called by `StepBook::add_steps` |
| Unsampled packets follow the same ways and leaves, since [a batch names their groups](bugs/fixed/hubs-8.md) | `match/rows/unowed` |
| Copies that leave together by circuits that cannot meet are packets of their own | `strands_of` in `match/circuits` |

The new signs are further entries in `Header::memberships`, under tags of their own, and use only the room that the groups leave, or one entry.
New fields were the other choice. They would have changed the files in which a probe keeps its leaves. The price is a hash of 24 bits.
Probes list them from level 2 on, so that until then a probe's release changes no count (`tests/system/test_ways_in_a_cluster.py`). Batches with no such entries are read by group.

These are from `tests/system/random_ways.py 3000 400`, on seeds that the code was not tuned to, before the fixes of proofer-2 to proofer-4:

| | 0.7.0 | Now |
|---|---|---|
| Wrong networks, of 400 | 135 | 2 |
| With false or misplaced loss | 78 | 2 |
| Wrong, of 260 with named circuits | 105 | 0 |
| Drops on their own step | 82.4% | 92.9% |
| The same with named two-ended circuits | 79.9% | 99.5% |

Both that are still wrong have no `circuit`. In seed 3143, a hub has two hand-offs on one carrier and stops sending on one, so 347 drops are on that carrier's leg. Seed 3001 has one loss too many on a leg.

## What failed

- **Signs by group alone.** Two sites that send to one group by different ways gave false loss with no fault.
- **A gate that ignored the packets around the missing one.** It left 218 of 339 losses unknown on a leg of `multicast-through-a-hub`, and failed at least 5 of the first 40 `routes` seeds. Sites that arriving packets did not pass are now no dead ends, nor is a leg that was seen to deliver the packet.
- **Taking any hub that passes the group on for the place of the loss.** It may do so only for another receiver (seeds 219 and 223). Its way out must lead to this one.
- **Owing a copy to a hand-off from the second in which it joins.** That counted another receiver's copies (seed 264).
- **Leaving out every missing packet that is off the way.** That would hide loss where two carriers meet, the file is wrong, or no tap saw a join. `GroupWays::is_for_others` lists what must hold first.

## What is left

- **The signs that choose the way are not kept across a restart,** nor are the senders that a router has pruned.
- **Fresh seeds still fail,** and some guesses remain: see [the next step](own-branch.md#what-is-left).
- **A hub's way in is the hand-off with the highest hop limit.** Two hosts of one site that send to one group with different TTLs, over different carriers, can mislead that in an outage.
- **A probe that restarts in an outage forgets that it took the group.** If another hand-off has an old sign and no leave, that one is then taken for the way.
- **The generator** lacks copies on two carriers, loops, NAT, `auto`, thin or many groups, faults over 210 s, and late or restarted probes. `--twist` adds [four other variations](bugs/fixed/twisted-ways.md). Only two seeds go through a cluster, for reports, incidents and the order of probes. Nothing compares the probe's quick and slow paths on them.

## What a tester then broke

A model tester found eleven cases that this change had made worse, from [proofer-1](bugs/fixed/proofer-1.md) on. The generator missed them because it samples 1 in 1, with no budget, no idle probe and no unseen failover.
The figures above are from before those fixes; after them the same two of the 400 networks are wrong.
