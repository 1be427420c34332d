# taps-7: A tunnel on a conferencing port gives false loss for one-way flows

State: open.

Found by a model tester. The fix of [lanes-21](lanes-21.md) caused it. That stays, since calls are at nearly every site and such tunnels at few. Nothing else was tried.

**Test.** `test_taps_7_a_tunnel_on_a_conferencing_port_is_not_loss`.
