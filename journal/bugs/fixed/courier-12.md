# courier-12: a watch's alert holds one carrier to another carrier's threshold

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: a false critical alert in plain use.
- **Promise:** P125, P217, P128.
- **Shows:** a watch runs over Blue and Red. Only Blue has an `[[sla]]`, of 0.1%, and loses nothing. Red loses 0.5%. `SojournWatchLoss` fires for `end_to_end`, "on Red", though no report line is breached. With no `[[sla]]` at all, nothing fires.
- **Cause:** `watch:sojourn_lossy:bool` (deploy/prometheus/rules.yml) lends `end_to_end` the highest threshold that is exported for the path. A carrier with none exports no series, so its default of 1% is not among them.

**Fix.** A watch's `end_to_end` borrows the default too, from a carrier that has no threshold. The recount does the same.

**Test.** A case in `deploy/prometheus/rules_test.yml`, and the script courier-12.
