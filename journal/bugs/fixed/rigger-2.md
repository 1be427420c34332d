# rigger-2: `ingress` loses delivered packets if part of a flow takes a tunnel that the WAN drops from

State: fixed.

A model tester found it. 0.7.0 has it too.

- **Severity:** medium: false loss, in a rare layout.
- **Promise:** P49, P50. No fault but the loss.
- **Shows:** one in 11 of a flow's packets takes a tunnel between the sites' own addresses, which ends between the far hand-off and the far edge. The WAN drops 50 of those 100, and the other 50 reach the edge. `ingress` has 50 final losses with no reason, and `wan` has none. With random times `ingress` had 19. If the WAN drops nothing, or the tunnel carries a flow of its own, `ingress` loses nothing.
- **Cause:** strangers are no cover if their flow also crosses in the clear. The rule for tunnels that end before the edge wanted six missing packets in the window, and with a loss wait of 500 ms it had five.

**Test.** `tests/finds/tunnels/part_of_a_flow_takes_a_tunnel.py`.

**Fix.** The last guard excuses a packet of a tunnel that never crosses, if a stranger came when it was due. The same false loss was in `wan`, for a tunnel that ends there. Both are in `tests/system/test_tunnel_signs.py`.

**A wrong first try** did not ask for strangers in like numbers. At 1 in 16, a few strays then hid half of a busy tunnel's outage.

**Why the checks missed it.** The emulator tunnels whole hosts, so no flow is on both ways at once.
