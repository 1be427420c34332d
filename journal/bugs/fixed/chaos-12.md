# chaos-12: Behind a NAT, a hub's steps lack the packets that cross a second's end

State: fixed.

Found by a model tester. The second leg had 5,160 of 7,074 packets.

**Cause.** The hub's renamed sighting was left to its sender, which was not listed if it left in an earlier second.

**Fix.** Such a sighting now brings its sender into the list.

**Test.** `test_behind_a_nat_a_packet_that_reaches_the_hub_in_the_next_second_has_its_steps`.
