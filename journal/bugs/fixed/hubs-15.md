# hubs-15: Packets that a hub sends back leave their later legs out

State: fixed.

Found by a model tester. Green dropped 206 packets, and its leg had none sent.

**Cause.** Each later sighting at the source was taken for a copy of the first.

**Fix.** A packet that the source sees go, come back after the hub sent it, and go by another hand-off, has each of those legs. Only that shape is followed: a loop of several turns, or a return by another circuit, is as before. A first attempt took the two departures for copies on circuits that cannot meet, which gave 883 false losses. Such copies must now leave together.

**Test.** `test_a_packet_that_a_hub_sends_back_is_lost_on_the_circuit_that_it_then_takes`.

**Cost.** The leg back to the source has no delay.
