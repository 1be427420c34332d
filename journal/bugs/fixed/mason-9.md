# mason-9: a hub that renews a tunnel's outer header has its drops charged to a leg (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low. It takes an unusual hub, but the loss falls on a sound carrier.
- **Promise:** P1. One ordinary fault.
- **Shows:** a GRE tunnel between two sites' addresses passes a hub that lowers the inner TTL and sends a fresh outer one. The legs then begin at the hub's way in, and 298 of the hub's 602 drops are lost on one. Before b8c02289 all were lost in the hub. It also shows if the hub begins such a tunnel, or ends one whose TTL is under the packet's.
- **Cause:** a hub's probes now tell only the outer hop limit of such a tunnel (`Admission::recall`, src/packet/admission.cpp), and the hub's sightings are ordered by it.

**Test.** `tests/finds/tunnels/hub_renews_the_outer_header.py`.

**Fix.** A hub's probe tells one number for both hop limits, in which an inner hop outweighs 18 outer ones (`rank_of_hops`). It does so only for a tunnel that began at 255, around a packet that began at 64 or 128. `test_a_hubs_drops_are_its_own_whatever_it_does_to_a_tunnel` has seven kinds of hub. It changes what a record means at level 2.

**Rejected.** Using the inner limit wherever the outer one is fresh: a tunnel that comes over a plain line is fresh at the way in.

**Second fix.** A hub that begins or ends a tunnel can raise the limit, so by [a gate](../../unicast-gates.md) sure clocks give the order. Both cases are in the same test.
