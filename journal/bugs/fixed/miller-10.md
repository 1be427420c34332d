# miller-10: a traceroute over more than 19 routers still reads as loss before a firewall that raises TTLs

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** false loss; rare. No regression: it is [porter-3](porter-3.md) on a longer path.
- **Promise:** P49, P54, which covers limits up to 30.
- **Shows:** 30 of 220 expired packets are lost. Before the fix 190 were.
- **Cause:** `usual_most_hops` (src/match/fate/loss/expired.cpp) makes 20 ample, though no arrival shows that it is.

**Test.** `tests/finds/hubs/long_traceroute_before_a_firewall.py`.

**Fix.** No fixed limit is ample. One of 20 to 30 is enough only if a packet arrived whose limit was three lower, or by the rules for lower limits.

**Cost.** A thin flow that leaves with a limit of 20 to 30 and is wholly lost is `ttl_expired`, as those under 20 were already.
