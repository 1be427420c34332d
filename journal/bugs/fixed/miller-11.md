# miller-11: what a hub's tap misses before its NAT is lost, though the far tap saw it arrive

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** false loss. A regression from the fix of [gleaner-1](../gleaner-1.md).
- **Promise:** P1, P49, P53, P205. One ordinary fault.
- **Shows:** 73 of 2,012 translated packets are lost, or all with `--unmirrored`. A gap of 80 ms loses 9. Before the fix all were `packets_rewritten`. At 3% the leg's rows heed the leak and have no loss.
- **Cause:** `would_have_seen_it_come` (src/match/fate/loss/hub_sightings.cpp) heeds only the hub's declared blindness, and not a leak that the lane's other packets prove. It then sets aside the far tap's trace.

**Test.** `tests/finds/nat/hubs_tap_misses_before_its_nat.py`.

**Fix.** The fix that caused it was narrowed; see [gleaner-1](../gleaner-1.md).
