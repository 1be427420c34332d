# desk-13: `SojournWatchLoss` fired for 2% loss under a limit of 5%

State: fixed.

A model tester found it, against a real Prometheus.

**Cause.** The `[[sla]]` named a carrier, which `end_to_end` does not. That series fell back to 1%.

**Fix.** It borrows the highest threshold of the watch's carriers on that path, as a path's does.

**Test.** "a watch's end_to_end, which names no carrier, is held to its carrier's threshold", in `deploy/prometheus/rules_test.yml`.
