# B38: Packets that only a hub sees are in no row

State: open.

The source's tap reports no trouble and sees nothing of a path, and nothing arrives. Another site may use the source's address. Or the tap misses everything unawares, while the last leg loses it all.
The hub's steps have no row, where they should have a range.

**Why it stays.** Such a lane is asleep. A row would make every sleeping lane's verdict depend on its hubs, so a dead probe at a hub would wake and hold up all of them: see [active lanes](../active-lanes.md).
A fix needs a sleeping lane to take a hub's word late, as a notice. None was built.

**Test.** `test_b38_*` in `tests/known/test_open_ways.py`.
