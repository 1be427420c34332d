# tanner-5: A second restore names the first outage's measured seconds as lost

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** a report changes. A regression, from the fixes of [warden-1](warden-1.md) and [cooper-4](cooper-4.md).
- **Promise:** P147, P151, P269. It takes two restores by the runbook, and no other fault.
- **Shows:** 15 seconds that were spooled in the first outage are still served, but are named as lost, and their `breached` report is `inconclusive`. In other runs the sum at the old hole's edge was served short.
- **Cause:** `unawaited` and `unmarked` (src/cluster/charter/network_timeline.cpp) begin with the whole history, and `Atlas::below_floors` cuts them to `unkept_`, which is the union over all losses.

**Test.** `tests/finds/restores/second_restore.py`.

**Fix.** Each loss's floors are kept apart, so they bar nothing in an earlier hole.
