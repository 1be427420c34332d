# rates-8: under `auto`, a path's only translated flow was lost

State: fixed.

Found by a model tester. Its rows had 19 to 182 losses, though every packet arrived.

**Cause.** The far probe listed the flow as thinned under its public name, and kept too few packets for a pair to show that name. The flow was judged at the near rate.

**Fix.** `shed_bits_of_unknown_names` looks for listed names that fit no flow with a record, and none that the near stage lists. A packet that such a name's rate would leave out is `inconclusive`, unless its flow crossed before and after it.

**Cost.** While such a name is listed, a dead flow's row has only its share of the path's even sample as lost. Path rows do not change.

**Test.** `test_a_flow_that_the_far_probe_thins_under_a_name_that_no_pair_shows_is_not_lost`. `test_a_dead_flow_is_lost_where_the_far_probe_thins_only_known_names` guards the other side.

**Rejected.** Doubting every packet beyond the even sample needs no lists, but hides most of a dead flow on paths with no NAT.

The first version went by records alone, and gave untrue reasons in mixes with no NAT, where both ends thinned a flow to nothing.

**Second fix.** A scan at the near probe brought the bug back, with 14 to 39 false losses. That probe then thins its whole direction, and among so many flows one may share the public name's short hash.
But probes count every packet by subnet. A subnet that only the far stage counts, and of which it has no record, now makes every listed name unknown. Tried alone first, it only lifted the exception for scans, and left 11 to 25 losses.
The test is `test_a_scan_at_the_near_probe_makes_no_thinned_flow_through_a_nat_lost`.

**Limit.** That sign is absent if the public address lies in a subnet that the near tap sees too, or if the budget has no room for the counts.

**Third fix.** Beside a scan, up to 25 packets were still lost as the traffic ended ([rates-11](rates-11.md)).
