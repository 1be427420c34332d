# B38: Packets that only a hub sees are in no row

State: fixed, but for the first seconds in a cluster.

The source's tap reports no trouble and sees nothing of a path, and nothing arrives. Another site may use the source's address. Or the tap misses everything unawares, while the last leg loses it all.
The hub's steps had no row.

**Why it stayed.** Such a lane is asleep. A row would make every sleeping lane's verdict depend on its hubs, so a dead probe at a hub would wake and hold up all of them: see [active lanes](../active-lanes.md).

**Fix.** A hub's slices already wake the lane for scouting. The scout now tells the source's probes that a hub saw a path which neither end did (`scout_hubs`). They write that notice into their batches, and a source with such a batch counts as one that may be blind. So its lanes wait for their hubs while the notice lasts, which is 4 s, and their steps show what the hub saw. `wan` and the other segments heed no such notice, since it accuses no tap.

**Rejected.** Holding sleeping lanes back until their hubs report, without waking them, is cheap. But a sleeping lane's segments turn final together, so a dead probe at a hub would stop `wan` on every idle path. This was argued, and not built.

**Test.** `tests/system/test_unseen_departures.py`, through `analyze` and a cluster.

**Left.** In a cluster, the seconds before the notice reaches the probe have no row. Nor have any while the probe is out of touch, or reads a file, since a sleeping lane waits for no review. `analyze` scouts ahead, and has every second.
