# fresh13-4: one-way ESP that a gateway opens before the edge read as an outage

State: fixed.

A model tester found it, on real processes. It carried multicast, and the edge tap also saw polls to the gateway. Of 393 samples, 267 were lost in `ingress`.

**Cause.** A rule tried for [lanes-13](lanes-13.md) took any match to the gateway for proof that the tunnel ends behind the edge, unless there were strangers. Multicast leaves none.

**Fix.** That rule is undone, since the loss that it found was only unknown without it.

**Test.** `test_one_way_esp_is_not_loss_though_the_edge_sees_other_packets_to_its_gateway`.
