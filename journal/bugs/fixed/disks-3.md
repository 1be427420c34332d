# disks-3: One flipped bit on one etcd member stopped the cluster

State: fixed.

Found by a model tester. A member came back with a shard's height changed in its database. Every collector then took the sound members for rolled back, and `recover` wrote off 12 to 14 intact seconds.

**Cause.** Each member answers from its own database, which has no checksums. One collector believed the higher head, and told its peers.

**Fix.** A collector asks the other members for the same keys at the same revision, all at once. The read stands as soon as one agrees. If they only disagree it fails, and the collector turns to the next member. So neither the peers nor `recover` see the value. Each member also compares its database with the others' every 5 s. One that is outvoted sets its folder aside, and joins again.

| Not chosen | Why |
|---|---|
| A checksum in each value | It needs a new level, and misses the stale values of a member whose comparisons have gone the other way. |
| A checksum in a second key | `recover` writes 98 keys at once, and etcd takes 128 operations by default. |
| etcd's own corruption checks | As documented, the periodic one raises an alarm that stops all members, and the other runs only at a start. |

**Cost.** A read takes one more round trip, to the nearest other member, and each member serves it. A read of several reviews takes a second round of Raft. If no other member answers, a read waits up to their timeout and then stands unchecked. A damaged member and one that is down stop commits together, as two that are down do.

**Test.** `test_an_etcd_member_with_a_flipped_bit_is_not_believed_and_rejoins`. The simulation has one ideal etcd, so it cannot reach this.
