# sawyer-5: a hub that renews a tunnel's header still has its drops charged to a leg if the sender is five routers away

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low. It is [mason-9](mason-9.md) in a variation, and no regression.
- **Promise:** P1. One ordinary fault.
- **Shows:** as mason-9, with an inner limit of 59 in place of 64. Of the hub's 602 drops, 298 are lost on a leg. With 60, none is.
- **Cause:** `rank_of_hops` (src/packet/admission.cpp) counts at most five inner hops. From there on, the fresh outer limit alone orders the hub's two sides.

**Test.** `tests/finds/tunnels/hub_renews_the_header_of_a_far_sender.py`.

**Fix.** By [a gate](../../unicast-gates.md), sure clocks order a hub's two sides. All 602 drops are in the transit. With poor clocks such drops are repeats of both steps.
