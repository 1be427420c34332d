# glazier-2: while a hub is blind, a path's alert holds one carrier to another's threshold (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: a false critical alert. One ordinary fault.
- **Promise:** P124, P125. It is [courier-12](courier-12.md) again, for paths.
- **Shows:** north -Red- hub -Blue- ops. Only Red has an `[[sla]]`, of 0.1%, and loses nothing. Blue loses 0.5%, within the default of 1%. The hub's taps go blind, and `SojournPathLoss` fires for `wan`, though no report line is breached. It does not with healthy taps, or before the fix of [sums-9](sums-9.md).
- **Cause:** `path:sojourn_max_loss:ratio` (deploy/prometheus/rules.yml) lends `wan` the highest threshold that its steps export, and a carrier with none exports no series. `parts_of_wholes` (src/api/metrics/recount.cpp) also lends the default only to watches.

**Test.** `tests/finds/alerts/thresholds_while_a_hub_is_blind.py`.

**Fix.** The rules lend no leg's threshold to `wan`, and the recount allows for a leg's default. Mending only the rules did not end it.
