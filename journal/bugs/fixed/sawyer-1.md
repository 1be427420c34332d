# sawyer-1: a hub that ends a tunnel has its drops charged to a leg if the packet's hop limit is high (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium. Loss on a sound carrier.
- **Promise:** P1. One ordinary fault.
- **Shows:** a hub with one carrier on both sides ends a GRE tunnel between the path's ends, whose outer limit began at 255. It drops all for 6 s. If the sender begins at 255 too, or at 128 and five routers away, 298 of the 602 drops are lost on a leg. Before the fix of [mason-9](mason-9.md) all were lost in the hub. So it is with a hub that begins a tunnel at 64 for a sender that begins at 128.
- **Cause:** `rank_of_hops` (src/packet/admission.cpp) gives the coming 255 less 32 for each inner hop: 189 for a limit of 254, and 93 for one of 123. That is compared with the plain going's own limit, 253 or 122, so the going sorts first.

**Test.** `tests/finds/tunnels/hub_ends_a_tunnel.py`.

**Fix.** The rank now replaces the tunnel's limit only if that began at 255 and the packet's is at most 128, and then stays above 128. So wherever the tunnel's own limit gave the right order, the rank does too. Both cases are in `test_a_hubs_drops_are_its_own_*`.

**Cost.** A hub that ends a tunnel whose limit is under the packet's is wrong again, as it was before the rank ([mason-9](mason-9.md)).
