# miller-6: a moved subnet is lost once the near tap blinks over one of its answers

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** false loss. A regression from the fix of [cases-6](cases-6.md).
- **Promise:** P49, P52. One ordinary fault, beside a moved subnet.
- **Shows:** 197 packets are lost. Before the fix, and with no blink, all are `inconclusive`.
- **Cause:** `is_near_blind` (src/match/fate/loss/cut_off.cpp) takes one second of listening as enough for an answer, though this subnet's earlier answers were 5 s apart.

**Test.** `tests/finds/capture/moved_subnet_as_the_near_tap_blinks.py`.

**Fix.** The fix that caused it was narrowed; see [cases-6](cases-6.md).
