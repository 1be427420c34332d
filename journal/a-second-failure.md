# A second failure

**Problem.** Every batch has a part for every shard, and is acknowledged once each part is on two disks. With two of five
collectors down, 17 of 48 shards had one replica left, and so every path stopped.

**Acknowledge by shard.** The other shards would go on, but probes would keep every batch and send it all again within their
1%. It needs new messages, and a probe that sends on without receipts. The shards that are hit would still stop. Not built.

**Give the shard a second disk.** This was chosen. After 3 s, a collector that is up takes the place of one of the two. That
is the same as if that one had come back with an empty disk, which the cluster already survives: the newcomer vouches for
nothing until it has caught up with the other one, and the one that left keeps its copy until then. An acknowledgement still
means two disks in two zones, and no message changes. In the rig's simulated time no row took 10 s, for two of five and for
two of one trio.

Two conditions keep it safe. Over half of the collectors must be in reach, or the two sides of a cut would take a shard from
each other. And the survivor must be settled, or a third failure would replace the last holder of what only two disks had.

**The price.** Two collectors that are both away for over 3 s now cause those shards' history to be copied, where they used to
cause an outage. Three of six, as with a zone and one more, still stop everything.
And if only one of the two returns, [the other may hold up some seconds](bugs/one-of-two-stays-down.md).
