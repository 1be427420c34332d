# again-6: One-way local traffic to the same port hid a cut-off subnet's loss

State: fixed.

Found by a model tester. The fix of [lanes-10](lanes-10.md) caused it: any local syslog passed for the lane's missing syslog behind a balancer.

**Fix.** The port alone ties local frames to missing packets only if none of the lane's packets to that port get through after them. Otherwise their own server must have local frames.

**No fix** where all of a port's flows are cut off beside as much one-way local traffic to that port. They stay `inconclusive`, since a balancer gives the same captures (`test_a_cut_port_beside_local_logging_and_a_balancer_give_the_same_captures`).
A balancer that takes only some of a port's servers, and changes their addresses, gives the captures of this bug itself, and so false loss (`test_a_cut_subnet_beside_local_logging_and_a_balancer_give_the_same_captures`).

**Test.** `test_local_logging_to_the_same_port_hides_no_subnets_outage`.
