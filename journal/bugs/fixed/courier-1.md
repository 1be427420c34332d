# courier-1: a dead probe raises false alerts for delay, variation and watches

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: a false critical alert.
- **Promise:** P125. One ordinary fault. It is a variation of [alerts-1](alerts-1.md).
- **Shows:** a blip loses 0.85% of a watch's packets and delays as many, within thresholds of 1%. The far probe then dies. Four minutes later `SojournWatchLoss`, `SojournWatchDelay`, `SojournPathDelay` and `SojournPathVariation` fire, and name the carrier. If the probe lives, none does.
- **Cause:** the counters stop and the 5 minutes slide on, so each share is of an ever shorter tail. In deploy/prometheus/rules.yml these four rules lack the guard `path:sojourn_held_up:bool`.

**Fix.** No alert about a path or watch begins while its counters stand still and results may be waiting. One that has begun goes on.

**Test.** A case in `deploy/prometheus/rules_test.yml`, and the script courier-1.
