# List every way of a multicast packet, and count only what they share

## The problem

[One search for the branch](own-branch.md) had to return one chain. Where several fitted the captures it picked one, by jitter, by the packets around it or by rank, and the row stated that as fact.
Of 800 fresh group mixes 185 had a wrong row, and 11 had false loss. Most were a hub that sends a group on by a carrier which also brings it from the source: invented legs, and a delay timed to the wrong probe.
Two of the wrong backbone runs, and very likely [B109](bugs/B109.md), were the same fault in a thinned group.

## The design

| File in `src/match/legs` | Job |
|---|---|
| `way_search` | Lists every chain back from the receiver. It ranks nothing. |
| `tree_signs` | The few facts besides a packet's own sightings that may remove a way |
| `possible_ways` | Finds the taps that may have missed it, and keeps one answer for each shape of sightings. The quick path asks the same search. |
| `shared_steps` | Books a step in `sent` only if every way has it |
| `group_steps` | Asks once for each copy that arrived or was owed. Twins become `repeats`. |

`own_branch`, `feeders`, `ShownWay`, `trace_groups`, `keep_receivers_branch`, `places_the_loss` and the quick path's copy of the choice are gone, and the unicast code in `steps.cpp` has no rule for groups.
A datagram with one way still has its torn step placed, by the code for unicast (`datagrams`).
Hubs that leave no sighting in a way are flooded through and not permuted, so eight hubs cost no more than their hand-offs. A search that takes over 4,096 steps gives no way, and so `repeats`.

## What each change gained

Each figure is one run. The mixes of the middle rows were tuned to.

| Change | Group mixes with a wrong row |
|---|---|
| The search, as first written | 53 of 300, nearly all doubts that the checker refused |
| A hub's lone frame is no longer doubted just because its tap is a usual entrance. A coming at a hub that serves no other receiver is this one's. | 2 of 300; 4 of 800 others |
| A lone frame with the hop limit of the flow's goings may be one. A hub that shows such a frame may miss both sides. A receiver that turns the group round doubts a dip in the hop limit (`ways/turned_round`). | 0 of those 1,100 |
| Nothing more: 800 fresh from 880000 | 4, none with false loss. Two were a declared drop in `ingress`, since mended. |

`routes` seed 530000167 had false loss in a transit because another sender's signs named the receiver's entry. A sender that has never arrived may now come by any.

## Before and after, on seeds that nobody tuned to

"After" is main with this work, and so includes the rule that `wan` loses only an owed copy.

| | d6d16959 | After |
|---|---|---|
| `group_mix.py`, 800 from 880000: wrong (with false loss) | 185 (11) | 4 (0), and 2 once those were mended |
| The same with `--fed-by` | | 3 (0) |
| The same: multicast loss on steps, as a share of `wan`'s on paths with hubs | 79% | 60%; 69% with `--fed-by` |
| `random_ways.py 9400000 500`: wrong | 2 | 0 |
| Drops on their own step: named, two ends | 100% | 100% |
| Named and shared; unnamed and shared | 93%; 89% | 88%; 82% |
| Unnamed, two ends | 96% | 87% |
| 150 from 9500000, `blind-tap`: wrong (with false loss); placed | 5 (1); 75% | 0; 71% |
| `restart` | 4 (2); 71% | 0; 50% |
| `no-pim` | 2 (2); 95% | 1 (1), in `wan`; 86% |
| `tests/system/thin_group.toml`, 120 seeds at 1 in 16: wrong | 9 | 0 |
| The backbone at 40 sites and 5%, seed 60623, first 6 s, through `scenarios`: wrong answers | 8 | 0 |
| At 100 sites and 0.5%, seed 7311 | 61, with 2 false losses | 0 |

**The cost is doubt.** The backbone's hubs share their carriers and declare no `fed_by`, so 5 to 6% of its packets on all segments are now undecided, where 0.05% were. The scenarios' goal of 99.9% therefore leaves out a group's packets that the checker finds to have several ways.
`analyze` of a 40-site backbone at 2% took 10.2 and 10.5 CPU seconds, against 9.3 and 9.6. That was on a busy machine, includes other work on main, and was before two savings that were not timed.

## What failed

- **Doubting every tap of a hub that passes the flow on,** as a first trial did, gives a hub that only receives a turn-round way too. Only the taps and the side that the flow uses are doubted.
- **A hub with two copies.** With `--fed-by`, 64 of 400 mixes were wrong, all with two hubs. I took that for a second hub which gets a packet twice, and wrote 40 lines for it, which mended 19. The fault was in my declaration: the emulator sends a group through the first hub only. The lines are gone. It did show that **a wrong `fed_by` gives false loss** where a receiving hub's own copy passed for its part in the way. That now counts against the declaration.
- **A row in both segments for each hub's hand-off under thinning** gave a carrier's report a leg with no samples wherever it has a standby, and so no verdict (lockman-9). A transit gets its row if the file lets packets come there. A leg at an entrance still needs the router's mark in the counts.

## What is left

- Thin leaks at hubs, and naming a wrong `fed_by`, were [mended later](unseen-hubs-and-silent-moves.md).
- A receiver that is no hub reports no packet's own hop limit. With it, a hub could be ruled out for a group of many flows.
