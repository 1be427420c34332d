# mason-9: a hub that renews a tunnel's outer header has its drops charged to a leg (REGRESSION)

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** low. It takes an unusual hub, but the loss falls on a sound carrier.
- **Promise:** P1. One ordinary fault.
- **Shows:** a GRE tunnel between two sites' addresses passes a hub that lowers the inner TTL and sends a fresh outer one. The legs then begin at the hub's way in, and 298 of the hub's 602 drops are lost on one. Before b8c02289 all were lost in the hub. It also shows if the hub begins such a tunnel, or ends one whose TTL is under the packet's.
- **Cause:** a hub's probes now tell only the outer hop limit of such a tunnel (`Admission::recall`, src/packet/admission.cpp), and the hub's sightings are ordered by it.

**Test.** `tests/finds/mason/mason-9.py`.
