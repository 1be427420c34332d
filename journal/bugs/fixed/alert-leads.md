# alert-leads: Five smaller faults of the alerts

State: fixed.

Model testers read four in the code, and saw the last once. The tests in quotes are in `deploy/prometheus/rules_test.yml`.

| Fault | Fix | Test |
|---|---|---|
| Over 50 sites, 3% loss under a carrier's limit of 10% raised `SojournPathLoss` for `end_to_end`, which left the pool alone | It takes the path's other segments along | `Pooling.APathsSegmentsLeaveThePoolWithItsEndToEnd` |
| Retiring a dead probe let the tail of its time raise or clear a loss alert | Its paths stay held up for 6 minutes | "nor does the tail of the time before a probe was retired…" |
| A collector that was cut off and knew of no lag silenced `SojournFinalityLate` | Only those that reach etcd count | "a collector that is cut off…" |
| One silent path anywhere kept every `end_to_end` out of the recount | Only its own is left out | `Routes.RecountEndToEndThoughAnotherPathIsSilent` |
| In a cut of 7 minutes under one TCP stream, `SojournPathOutageSuspected` cleared as the sender backed off | It lasts while packets vanish and no sample is delivered | "a suspected outage lasts while…" |

That cut lost no sample, so it rightly raised no `SojournPathLoss`.
