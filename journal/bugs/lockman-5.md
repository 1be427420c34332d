# lockman-5: after a failover to another hub, the old leg's loss alert stays on

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** low: a critical alert outlasts its cause by 25 minutes.
- **Promise:** P124, P125: it "clears when traffic has left the path". Plain use.
- **Shows:** the Red leg from `hub` fails, and after 10 s all traffic moves to Blue, through `gate`. Seven minutes later the last 5 minutes have no loss and no packet on Red, yet `SojournPathLoss` still fires for that leg. If Blue passes through `hub` too, it clears after 5 minutes.
- **Cause:** `path:sojourn_deserted:bool` (deploy/prometheus/rules.yml) looks for the traffic `on (src_site, dst_site, segment, hub)`. A route by another hub, or a direct one, has no series with that `hub`, so only the rule for half an hour of silence is left.

**Test.** `tests/finds/lockman/lockman-5.py`.
