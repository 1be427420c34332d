# rigger-2: `ingress` loses delivered packets if part of a flow takes a tunnel that the WAN drops from

State: open.

A model tester found it. 0.7.0 has it too.

- **Severity:** medium: false loss, in a rare layout.
- **Promise:** P49, P50. No fault but the loss.
- **Shows:** one in 11 of a flow's packets takes a tunnel between the sites' own addresses, which ends between the far hand-off and the far edge. The WAN drops 50 of those 100, and the other 50 reach the edge. `ingress` has 50 final losses with no reason, and `wan` has none. With random times `ingress` had 19. If the WAN drops nothing, or the tunnel carries a flow of its own, `ingress` loses nothing.
- **Cause:** not traced. The inner packets seem to be no cover for the outer ones when their flow also crosses in the plain.

**Test.** `tests/finds/rigger/rigger-2.py`.
