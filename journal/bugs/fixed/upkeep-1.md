# upkeep-1: While shards spread over new zones, one crash stopped all saving

State: fixed.

Found by a model tester. No second turned final for 62 s on six collectors, and for 500 s on four.

**Cause.** A shard on zones x, x and y needs y for its second zone, and no move was made until y had been away for a minute, or its zone for an hour.

**Fix.** Such a shard needs a copy in the third zone anyway. That one now takes y's place as soon as y is out of reach, if both others are settled. The next final second took 4 s, on six collectors and on four.

**Not chosen.** Counting disks until a shard has spread would weaken a cluster of two zones while it gains a third.

**Cost.** Those shards are all copied at once, and back to y later.

**Test.** `Balance.AShardThatHangsOnOneReplicaSpreadsAsSoonAsThatIsOutOfReach`.
