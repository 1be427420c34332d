# A group that moves to a hub has its loss in the hub, or on its old carrier

State: fixed. The rules below have since given way to [listing every way](../../possible-ways.md).

A model found it with `scenarios/group_mix.py`: 31 of 800 mixes had false loss on a leg or in a transit. Eight do now.

| Cause | Fix |
|---|---|
| A hub's exit counted only if the receiver's tap had listed the group there. Taps list it a batch late, and never if that leg is dead. So a packet that was seen to leave the hub was lost inside it. | Any exit that leads to the receiver counts, unless it is known to carry other receivers' copies (`other_entries`) |
| A short spell through a hub lay between two packets that went direct | A hub's tap that had neither of them shows a new way |
| A sender whose packets all went missing borrowed the way of other senders | Only a flow with one or two samples does |
| A frame that reached a hub cleared its carrier, though it may have been bound for the receiver too | Not where no packet shows the way |
| After a restart, the receiver's taps knew only another source's way, and any carrier's copy was lost | Copies that can reach the receiver come first |
| Two of the source's copies on one carrier gave the first leg to the wrong one (`random_ways.py` 920147) | One arrival has one copy |
| A hub's hand-off counted before its join (900742) | It does not |

**Tests.** `test_hub_blame.py`, the mended mixes `group-moves-to-a-hubs-exit-*`, those seeds in `test_ways.py`, and the new twist `restart`.

**The opposite case.** Of 336,743 drops in 1,000 fresh random networks, 323,705 were on their own step before, and 323,764 part of the way through these changes.

**Failed attempts.** Never borrowing left 14% of a hub's drops unknown where each sender has one packet. Letting other senders' ways break ties brought back false loss in one mix and mended none. Never clearing a carrier by a hub's frame made 12 more mixes unknown, and mended none.

**A regression, which a model found with the backbone load.** Where a hub also turned the group round for another receiver, its way in passed for a new exit, and every drop from the hub on was unknown. A shown way now keeps its own exits apart from its entrances, and a packet that left by the known exit has no other (`test_a_groups_drops_keep_their_step_*`). The group mixes and random networks had not shown it.

**Another, from 2,000 fresh random networks (2300733).** On the way to a receiving hub, a second hub's exits were dropped from the packets that arrived before they were noted. In an outage they then seemed new, and 92 drops went to their carrier. There any tap that saw those packets now counts as known. Noting the exits first mended the seed too, but left more unknown in five of 800 mixes.

**Then left,** and since fixed: seed 2301949 had 277 drops in the transit of a hub that the group no longer turned round at. It and five lesser ones are in `tests/system/test_ways.py`.
