# lockman-2: beside a dead probe, a collector that misses a scrape raises false loss alerts

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low: a false critical alert that names the carrier, and cannot clear until the probe is back.
- **Promise:** P125. Two ordinary faults. It is a variation of [courier-1](courier-1.md).
- **Shows:** a path loses 0.72% against a threshold of 1%, and its far probe dies. Two minutes later the collector that counted it is frozen for 35 s. `SojournPathLoss` and `SojournWatchLoss` then fire. Without the freeze only `SojournProbeDown` does.
- **Cause:** `path:sojourn_held_up:bool` and its twin for watches (deploy/prometheus/rules.yml) take a counter to be moving unless it equals its value at `offset 1m`. A minute after a failed scrape that value is absent, so the guard lifts. One evaluation makes the alert pending, and a pending alert is exempt from the guard from then on.

**Fix.** A counter is compared with its last sample of at least a minute ago, which a failed scrape does not take away. The rules' tests had no failed scrape beside a second fault.

**Test.** "beside a dead probe, a scrape that fails does not pass for counters that move", in `deploy/prometheus/rules_test.yml`, and `tests/finds/alerts/missed_scrape_beside_a_dead_probe.py`.
