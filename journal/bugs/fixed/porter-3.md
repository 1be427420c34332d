# porter-3: a traceroute reads as loss in a tunnel that inherits TTLs, or before a firewall that raises them

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P49, P54. Plain use; Linux's GRE inherits by default.
- **Shows:** 50 of 90 expired packets are lost, or 60 with `--firewall`. With neither, all are `ttl_expired`.
- **Cause:** `Reach` (src/match/fate/loss/expired.cpp:21) takes the arrivals' inner TTL for the path's length, so a TTL of 4 or 5 seems ample for 9 routers. It ignores the outer TTL, and the fact that nothing under 10 ever arrives.

**Fix.** Arrivals' limits can show that a path is long, but not that it is short. A limit under 20 is now enough only if a packet with no higher one arrived.

**Not chosen.** Distrusting only limits that do not fall would fail with one router behind the firewall.

A stream of ten samples or more with one limit is still judged by the arrivals' limits, since its outage was otherwise hidden (miller-5).

**Cost.** A thinner flow that leaves with a limit under 20 and is wholly lost is `ttl_expired`, though others cross.

**Test.** `tests/finds/tunnels/traceroute_with_inherited_ttls.py`. The emulator's limits always fall by the true number of hops.
