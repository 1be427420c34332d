# chandler-7: a flow that a hub's balancer moves is lost while one of the hub's taps is dark

State: fixed.

A model tester found it, in a variation of [assayer-6](assayer-6.md) that its entry does not list as left. 0.7.0 loses all of the flow.

- **Severity:** medium to low. False loss with no reason, in `analyze` and in a cluster.
- **Promise:** P1, P49. One ordinary fault.
- **Shows:** a balancer gives a one-way flow for b to a server at the hub, and it is `packets_rewritten`. The hub's edge tap is then dark for 6 s, and says so. The flow's 303 packets of that time are lost in `wan`. So they are if the edge's capture ends, or if the hub's hand-off is dark.
- **Cause:** `HubTraces` (src/match/fate/loss/redirected.cpp) takes the lack of a trace for a drop, and never asks whether the tap could see. That holds even in a flow that it showed to be moved a second before.

**Test.** `tests/finds/hubs/balancer_moves_a_flow_at_a_dark_tap.py`, also with `--handoff`.

**Fix.** A flow that vanishes whole is unknown while a tap of the hub is blind that might have shown it moved, unless TCP flows die with it ([the costs](../../unicast-gates.md#a-hubs-balancer)).

**Second fix.** That rule asked for other flows that cross, so a path that was moved whole was still lost, and so was a flow's start on its new way. Blindness cannot excuse those by itself, since a hub that fails blinds its taps too. Any one of three signs now does: a tap saw the packet come, a tap saw it leave for another site, or its server's packets were moved in the last 12 s. All seven cases of `test_a_path_that_a_balancer_moves_whole_*` had false loss before.

A first version did not heed a hand-off's silence, which an outage inside the hub also causes. But a dark tap is only silent, so 150 packets that left by one were still lost.

**Cost.** While a hub's exit is blind or silent, an outage after its entrance is unknown on a path that has only one-way datagrams.

**Two truths.** If the move begins while every tap that the packets pass at the hub is dark, the captures are those of a hub that failed. That is taken as loss (`test_two_truths_a_hub_fails_*`). The same goes for a dark spell beyond its first 12 s.
