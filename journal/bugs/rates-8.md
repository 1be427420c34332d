# rates-8: under `auto`, a path's only translated flow was lost

State: fixed.

Found by a model tester. Its rows had 19 to 182 losses, though every packet arrived.

**Cause.** The far probe listed the flow as thinned under its public name, and kept too few packets for a pair to show that name. The flow was judged at the near rate.

**Fix.** `shed_bits_of_unknown_names` looks for listed names that fit no flow with a record, and none that the near stage lists. A packet that such a name's rate would leave out is `inconclusive`, unless its flow crossed before and after it.

**Cost.** While such a name is listed, a dead flow's row has only its share of the path's even sample as lost. Path rows do not change.

**Test.** `test_a_flow_that_the_far_probe_thins_under_a_name_that_no_pair_shows_is_not_lost`. `test_a_dead_flow_is_lost_where_the_far_probe_thins_only_known_names` guards the other side.

**Rejected.** Doubting every packet beyond the even sample needs no lists, but hides most of a dead flow on paths with no NAT.

The first version went by records alone, and gave untrue reasons in mixes with no NAT, where both ends thinned a flow to nothing.

**Limits.** If the near probe thins its whole direction, as in a scan, an unknown name proves nothing. The rule then applies only where a pair shows a NAT, so the bug can still show.
Lists hold short hashes. A public name that shares its hash with a known flow passes for known.
