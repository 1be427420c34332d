# miller-8: quiet flows through a busy hub's NAT are lost if the hub uses the same service

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** false loss. A regression from the fix of [gleaner-2](gleaner-2.md). With `--alone` it showed before too.
- **Promise:** P49, P202, P205. Plain use.
- **Shows:** 12 of 19 translated packets are lost, in `wan` and in the hub's `transit`. Before the fix all were unknown. With `--alone` 15 are lost, before and after.
- **Cause:** `add_hub_traces` (src/batch/hub_traces.cpp) spares one trace for each address and service, which the hub's own packets nearly always take. `excuse_untraced_at_hubs` then reads the lack of a trace as proof that there is no NAT, though traces were shed.

**Test.** `tests/finds/nat/quiet_flows_through_a_busy_hub.py`.

**Fix.** The fix that caused it was narrowed; see [gleaner-2](gleaner-2.md).
