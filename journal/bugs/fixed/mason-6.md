# mason-6: drops of packets with a TTL of 20 to 30 are `ttl_expired` on a path of four hops (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low. Hidden loss, with an untrue reason. It is the price of ba3eec36.
- **Promise:** P42, P47, P54. One ordinary fault.
- **Shows:** requests with a TTL of 30, each from a new port, arrive for 10 s with 26 left. Then they are dropped, and after 3 s are all `ttl_expired`. One flow of a packet a second fares the same. Before, all were lost.
- **Cause:** `Reach::is_enough` (src/match/fate/loss/expired.cpp) trusts such a limit only if one as low arrived in the same window, or if one flow has ten packets in it. The two hosts' many packets with one limit are no traceroute.

**Test.** `tests/finds/hubs/drops_with_a_middling_ttl.py`.

**Fix.** A stream is counted between two hosts, and not in one flow. They must still use one limit only, which no traceroute does.
