# plumb-1: the fix for ICMP errors hid lost pings where there was no NAT

State: fixed.

Found by a model tester. 16 of 42 dropped pings were `inconclusive`. It was never released.

**Cause.** The first fix of [rates-1](../rates-1.md) took any ICMP stranger for a stand-in, even one whose sender had only been thinned away.

**Fix.** A pair must show the NAT, and the stranger must have the addresses that it gives.

**Cost.** Errors through a NAT that no pair shows are lost, as in 0.7.0.

**Test.** `test_a_routers_pings_hide_no_loss_of_a_hosts_where_there_is_no_nat`.
