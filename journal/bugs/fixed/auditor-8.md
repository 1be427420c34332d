# auditor-8: A dead tunnel, or a site's dead inside, raised no alert if its senders backed off

State: fixed.

A model tester found it, with a real Prometheus.

**Cause.** The time in outages was counted for `wan` alone, and the few packets that were lost stayed under 1%.

**Fix.** Every segment counts it, and so does the recount. `end_to_end` answers for what it has beyond 8 times the other segments' time, since several edge probes may each count one outage.

**Cost.** One more series, and a short timeline in memory, for each other segment of a path. With an old `rules.yml`, an outage raises the alert for `end_to_end` too.

**Tests.** `test_the_loss_alert_has_its_threshold_and_its_outages_in_every_segment`, and a case in `rules_test.yml`.
