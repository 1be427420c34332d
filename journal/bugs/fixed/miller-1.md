# miller-1: a lane that fails over into a young, busier tunnel is lost

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** false loss. A regression from the fix of [B73](../B73.md).
- **Promise:** P49, P50, P206. One failover.
- **Shows:** 419 of 419 tunnelled packets are lost. Before the fix all were `inconclusive`. A lane of 10 packets a second beside 100 frames does the same.
- **Cause:** `leave_out_other_users` (src/match/fate/loss/whose_tunnel.cpp) drops a tunnel whose busiest second is within two deviations of its earlier one. It does not ask whether the whole lane would fit within that margin.

**Test.** `tests/finds/tunnels/failover_into_a_young_tunnel.py`.

**Fix.** The fix that caused it was narrowed; see [B73](../B73.md).
