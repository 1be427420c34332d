# auditor-7: The loss alert held `egress` and `ingress` to 1%, whatever the threshold

State: fixed.

A model tester found it, with a real Prometheus. The alert was silent on a breach of 0.1%, and critical within 5%.

**Cause.** `max_loss_ratio` was exported for `wan` alone, and the recount copied that.

**Fix.** It is exported for those two as well. `end_to_end` still takes the highest of the others. **Cost.** One more series for each such segment with a threshold.

**Test.** `test_the_loss_alert_has_its_threshold_and_its_outages_in_every_segment`.
