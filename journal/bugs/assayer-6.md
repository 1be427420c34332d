# assayer-6: one-way flows that a hub's load balancer sends elsewhere are all lost

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Severity:** medium. False loss with no fault. It is a variation of [flows-6](flows-6.md).
- **Promise:** P1, P49, P202.
- **Shows:** a balancer at the hub gives half of a's log flows for a service of b to a server at c, or at the hub. Taps see each of them arrive, and all 833 are lost in `wan`, `end_to_end` and the transit. If the service has an address of the hub's, and its servers are at b and c, they are lost in the hub's `ingress`. If the servers answer, the packets are unknown.
- **Cause:** a new destination puts the packet on another lane, where it is a sample and leaves no trace that its first lane reads. `add_hub_traces` marks only what is exchanged with a hub's own addresses, and `wan` looks for traces only at its far stage.

**Test.** `tests/finds/assayer/assayer-6.py`.
