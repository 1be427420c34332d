# fresh8-2: With three edge probes, a carrier's outage raised a second alert

State: fixed.

A model tester found it. It was a regression of [auditor-8](auditor-8.md)'s fix.

**Fix.** The rule and the recount allow for as many edge probes as the source has probes, and for at least 8. A fixed 8 had left the second alert at larger sites.

**Cost.** Beside another segment's outage, a tunnel's raises an alert of its own only if its count is that many times as long.

**Tests.** Two cases in `rules_test.yml`, and `Recount.AnOutageIsOneBreachHoweverManyEdgeProbesCountIt`.
