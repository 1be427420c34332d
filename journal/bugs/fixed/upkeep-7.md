# upkeep-7: after a `via` was applied, the first leg was no single carrier's

State: fixed.

A model tester found it, on real processes of 0.7.0. Its outage was missing from that carrier's report.

**Cause.** Probes remember a third site for 3 minutes, and rows named it though it was now a declared hub.

**Fix.** A verdict leaves out the remembered probes of the path's declared hubs.

**Test.** `ADeclaredHub.IsNoDetourThoughTheSourceRemembersItAsOne`.
