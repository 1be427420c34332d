# lockman-1: one cut-off collector raises critical alerts for paths that are within their thresholds

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: a false critical alert that names the carrier, for up to 5 minutes.
- **Promise:** P16, P124, P125. One ordinary fault. It is a variation of [courier-1](courier-1.md).
- **Shows:** a blip of 0.3 s is followed by a cut of c1 from its peers and etcd. Prometheus still scrapes c1. `SojournPathLoss`, `SojournWatchLoss` and `SojournPathDelay` fire, although the other collectors' rows and the counters give 0.25% against a threshold of 1%. Without the cut none fires.
- **Cause:** losing its peers starts c1's recount. `Recount::breaches` (src/api/metrics/recount.cpp) reads from 5 minutes ago to c1's own newest row, and ignores the answer's `cut_off`. So it judges an ever shorter tail before the cut. The rules take the `max` of `cluster_recounted_breach`, and `held_up` does not apply, because the other collectors go on counting.

**Test.** `tests/finds/alerts/collector_is_cut_off.py`.

**Fix.** A collector that is cut off gives no recount. The others still do.
