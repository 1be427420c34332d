# lanes-21: A few video calls hid 40% of a cut-off subnet's loss

State: fixed.

Found by a model tester. The fix of [wires-10](wires-10.md) caused it: any UDP between two outside addresses and high ports counted as a tunnel.

**Fix.** The ports of the usual conferencing services do not.

**Left.** Calls and games on other ports still do, as a VPN does ([K30](K30.md)). Counting only equal ports would give false loss for an SD-WAN behind a NAT.

**Test.** `BlindSpots.ACallBetweenOutsideAddressesIsNoTunnel`. What is left: `test_lanes_21_a_call_on_an_unusual_port_hides_no_loss_of_a_subnet_that_is_cut_off`.
