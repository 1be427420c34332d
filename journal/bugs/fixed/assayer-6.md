# assayer-6: one-way flows that a hub's load balancer sends elsewhere are all lost

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss with no fault. It is a variation of [flows-6](flows-6.md).
- **Promise:** P1, P49, P202.
- **Shows:** a balancer at the hub gives half of a's log flows for a service of b to a server at c, or at the hub. Taps see each of them arrive, and all 833 are lost in `wan`, `end_to_end` and the transit. If the service has an address of the hub's, and its servers are at b and c, they are lost in the hub's `ingress`. If the servers answer, the packets are unknown.
- **Cause:** a new destination puts the packet on another lane, where it is a sample and leaves no trace that its first lane reads. `add_hub_traces` marks only what is exchanged with a hub's own addresses, and `wan` looks for traces only at its far stage.

**Test.** `tests/finds/hubs/balancer_moves_one_way_flows.py`.

**Fix.** A hub's probes leave a `transit` trace of each sample from another site, marked with that site and tagged with the destination's (`batch/destination_traces.h`). The format is unchanged, and earlier collectors ignore them.
`excuse_redirected` reads them if a server's flows vanish whole while others from the same probe cross. The script passes, also with `--own`. `test_redirected.py` has both, and dead flows that must stay lost.

**Cost.** Such a verdict waits for the hub's probes. At a hub, `transit` traces fill their 32nd of the budget sooner.

**Failed attempts.** The first version took a sender's own copy for another site for a moved packet (mason-2), so the source's probes now list such flows. It also took an outage on a thinly sampled path for flows that vanish whole (mix 450000).

**Rejected.** Reading the hub's traces for every loss would hold up `wan` in just the outage that takes the hub's probes down. Doubting every dead flow that ends at a hub needs no traces, but hides what its firewall drops.

**Second fix.** A path whose every flow is moved looks like an outage, so the hub was not asked. It now is if the path has only datagrams for one server, none has crossed for 14 s, and the way back is not cut off too. Only a trace excuses such a packet, so a busy hub hides no outage.
The cost is that a long outage of such a path waits for the hub's probes, after its first 14 s.

**Third fix.** With `--local` only the hub's edge sees the new address, and the hand-offs see just what they would if the hub's firewall dropped the flow. A lane now seats the hub's edges, in no stage, and reads their traces for a packet that came and never left. `--local` passes, also with `--live`.
The cost is that a flow which the hub drops whole makes `wan` wait for the hub's edges, as it already did for its hand-offs ([mason-8](../mason-8.md)). On a cluster with a frozen edge, such a path's rows named it in `waiting_for`, and had their losses once it went on. With no such flow they did not wait. 100 fresh mixes with hubs gave the same totals as before.

**Fourth fix.** The hub is asked about the last packets of any datagram flow, however few, and from the first second of a one-way path's silence ([the costs](../../unicast-gates.md#a-hubs-balancer)). The tests are in `test_redirected.py`.
