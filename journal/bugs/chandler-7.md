# chandler-7: a flow that a hub's balancer moves is lost while one of the hub's taps is dark

State: fixed.

A model tester found it, in a variation of [assayer-6](assayer-6.md) that its entry does not list as left. 0.7.0 loses all of the flow.

- **Severity:** medium to low. False loss with no reason, in `analyze` and in a cluster.
- **Promise:** P1, P49. One ordinary fault.
- **Shows:** a balancer gives a one-way flow for b to a server at the hub, and it is `packets_rewritten`. The hub's edge tap is then dark for 6 s, and says so. The flow's 303 packets of that time are lost in `wan`. So they are if the edge's capture ends, or if the hub's hand-off is dark.
- **Cause:** `HubTraces` (src/match/fate/loss/redirected.cpp) takes the lack of a trace for a drop, and never asks whether the tap could see. That holds even in a flow that it showed to be moved a second before.

**Test.** `tests/finds/chandler/chandler-7.py`, also with `--handoff`.

**Fix.** A flow that vanishes whole is unknown while a tap of the hub is blind that might have shown it moved, unless TCP flows die with it ([the costs](../unicast-gates.md#a-hubs-balancer)).

**Left.** If all of a path is moved while the hub is blind, it reads as the outage that a failed hub causes.
