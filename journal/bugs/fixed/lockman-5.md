# lockman-5: after a failover to another hub, the old leg's loss alert stays on

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low: a critical alert outlasts its cause by 25 minutes.
- **Promise:** P124, P125: it "clears when traffic has left the path". Plain use.
- **Shows:** the Red leg from `hub` fails, and after 10 s all traffic moves to Blue, through `gate`. Seven minutes later the last 5 minutes have no loss and no packet on Red, yet `SojournPathLoss` still fires for that leg. If Blue passes through `hub` too, it clears after 5 minutes.
- **Cause:** `path:sojourn_deserted:bool` (deploy/prometheus/rules.yml) looks for the traffic `on (src_site, dst_site, segment, hub)`. A route by another hub, or a direct one, has no series with that `hub`, so only the rule for half an hour of silence is left.

**Fix.** Traffic has also left a leg or transit that had no packet while the path's `wan` delivered some.

**Rejected.** Leaving `hub` out of the match would clear a second leg's alert while everything dies on the first. The test has that case too.

**Test.** "a leg's loss alert ends once packets arrive by another hub, but not while they die before its own", in `deploy/prometheus/rules_test.yml`, and `tests/finds/alerts/loss_clears_after_a_failover.py`.
