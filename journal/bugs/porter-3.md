# porter-3: a traceroute reads as loss in a tunnel that inherits TTLs, or before a firewall that raises them

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Promise:** P49, P54. Plain use; Linux's GRE inherits by default.
- **Shows:** 50 of 90 expired packets are lost, or 60 with `--firewall`. With neither, all are `ttl_expired`.
- **Cause:** `Reach` (src/match/fate/loss/expired.cpp:21) takes the arrivals' inner TTL for the path's length, so a TTL of 4 or 5 seems ample for 9 routers. It ignores the outer TTL, and the fact that nothing under 10 ever arrives.

**Test.** `tests/finds/porter/porter-3.py`.
