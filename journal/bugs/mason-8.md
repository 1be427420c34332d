# mason-8: one blocked flow makes a path's `wan` rows wait for a hub's dead probe (REGRESSION)

State: no fix.

A model tester found it, and read the cause in the code.

- **Severity:** medium. No wrong row, but a path whose ends both report has no final result while a hub's probe is away.
- **Promise:** P8, P35. One ordinary fault.
- **Shows:** a hub's firewall drops a flow of two packets a second, beside 100 that cross. One of the hub's probes is frozen. No later `wan` row of the path turns final. Before c699c8dd all did.
- **Cause:** `excuse_redirected` (src/match/fate/loss/redirected.cpp) requires all the hub's hand-offs whenever a server's flows vanish whole, as any blocked port's do. docs/nat.md states the wait.

**Test.** `tests/finds/hubs/blocked_flow_beside_a_dead_probe.py`.

**Why there is no fix.** The row depends on the hub's batches. A blocked flow and one that a balancer moved ([assayer-6](fixed/assayer-6.md)) differ only at the hub and at a third site: `test_two_truths_only_the_hubs_taps_*` in `test_group_truths.py`. The rows are right once the probe returns or is retired. Not waiting would make them final, and perhaps false.

**Rejected, and not run.** A change that spared TCP rested on a moved connection being answered. One that is not has the same two truths, and the find's own flow is UDP.
