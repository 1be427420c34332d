# miller-5: an outage of a flow with a TTL of 15 turns into `ttl_expired`

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** a hidden outage, with an untrue reason; rare. A regression that the fix of [porter-3](porter-3.md) names as its cost.
- **Promise:** P42, P47, P54: the flow's own arrivals showed that its limit is enough.
- **Shows:** 495 of 1,593 losses are found. Before the fix all were.
- **Cause:** `Reach` (src/match/fate/loss/expired.cpp) trusts a limit under 20 only while such an arrival is in the window.

**Test.** `tests/finds/hubs/outage_with_a_low_ttl.py`.

**Fix.** The fix that caused it was narrowed; see [porter-3](porter-3.md).
