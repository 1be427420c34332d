# alerts-2: over 50 sites, alerts ignored an `[[sla]]` that names only `dst_site`

State: fixed.

A model tester found it. With 10% loss and 5 ms of variation allowed into one site, 3% raised `SojournPathLoss` for the pool, and 30 ms raised nothing.

**Cause.** A path stayed in its pool while it was within its own threshold, but the pool is held to another. Variation was no kind of trouble.

**Fix.** Loss is trouble by the stricter of the two thresholds, and varying packets are a debt like slow ones.

**Not chosen.** Pooling only paths that have the pool's thresholds. One table for each destination would then pool nothing.

**Tests.** `Pooling.LossThatOnlyItsOwnThresholdAllowsIsNotChargedToThePool`, `Pooling.VariationBeyondItsThresholdTakesAPathOutOfThePool`, and against a real Prometheus
`test_a_threshold_that_names_one_site_holds_where_paths_are_pooled`.
