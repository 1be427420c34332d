# public-5: nothing is delivered when NATs change both ports

State: fixed.

A model tester found it, and read the cause in the code.

Other promise; plain use. P202.

- **Trigger:** a client behind a port-changing NAT reaches a server behind a port forward (15000 to 5000). Both public addresses are listed.
- **Expected:** 2,363 delivered and 137 lost, as when the forward keeps its port.
- **Got:** 0 delivered, 99 lost and 2,401 unknown, so there is no delay.
- **Cause (read):** src/match/input/lookalikes.cpp:62 needs one port to agree. docs/nat.md says so under pairing, but "What stays unknown" lacks the case, and its advice for this reason is to add an address.
- **Rule:** hundreds of whole digests that agree between two flows pair them.

**Fix.** Equal digests now pair flows that share no port. Any other fit comes first. A lone pair of this kind also needs a lane that translates, and so few losses and orphans that each could pass for any other within the bound on false matches.

**Cost.** None.

**Test.** `tests/finds/nat/both_ports_change.py`.
