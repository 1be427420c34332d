# porter-10: with named circuits, a flow that takes one inside a tunnel or NAT is 100% lost

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P1, P49, P205, P206. Plain use; every tap is healthy.
- **Shows:** the source has an edge, and the far site only hand-offs. A one-way flow takes the second circuit in ESP between outside addresses, or (`--nat`) behind an undeclared NAT.
  `end_to_end` loses 505 of 505. With no `circuit` names all are unknown. An answered flow is `address_moved`, which is untrue too.
- **Cause:** `Standbys::among` (src/match/circuits.cpp:74) takes a circuit with no slices of the lane for idle, and drops its far probe from the route. Its traces and tunnel counts go with it. So this is not B14, B15 or B17.

**Fix.** Before packets are called lost, `busy_standbys` asks whether both ends of an idle circuit show traces of them, or enough tunnel frames. If so, the verdict is made again with its far probe.

**Test.** `tests/finds/tunnels/tunnel_on_a_named_circuit.py`.

**Cost.** A second with loss waits for a standby's far probe if the near end has a busy tunnel.
