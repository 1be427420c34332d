# fresh4-4: a burst of unrelated VPN traffic turned a tap's leak into false loss

State: fixed.

A model tester found it. A later mend of [wires-8](wires-8.md) let any burst of encrypted frames clear a tap that had been caught.

**Fix.** That mend is undone, since false loss is worse than the loss that it showed.

**Test.** `test_a_burst_of_vpn_traffic_does_not_clear_a_tap_that_leaks_just_then`, which fails with that mend put back.
