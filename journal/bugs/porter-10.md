# porter-10: with named circuits, a flow that takes one inside a tunnel or NAT is 100% lost

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Promise:** P1, P49, P205, P206. Plain use; every tap is healthy.
- **Shows:** the source has an edge, and the far site only hand-offs. A one-way flow takes the second circuit in ESP between outside addresses, or (`--nat`) behind an undeclared NAT.
  `end_to_end` loses 505 of 505. With no `circuit` names all are unknown. An answered flow is `address_moved`, which is untrue too.
- **Cause:** `Standbys::among` (src/match/circuits.cpp:74) takes a circuit with no slices of the lane for idle, and drops its far probe from the route. Its traces and tunnel counts go with it. So this is not B14, B15 or B17.

**Test.** `tests/finds/porter/porter-10.py`.
