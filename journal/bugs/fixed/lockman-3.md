# lockman-3: a young collector that was frozen raises the loss alert again, for an outage long past

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low: a false critical alert that names the carrier.
- **Promise:** P16, P124. One ordinary fault, within 5 minutes of a collector's start.
- **Shows:** an outage of 15 s raises `SojournPathLoss` and `SojournWatchLoss`, which clear after 5 minutes. The collector that counted it was frozen for 100 s, two minutes after it started. Eight minutes after the outage both fire again, while the last 5 minutes have no loss.
- **Cause:** in deploy/prometheus/rules.yml a series with no value at `offset 5m` is taken to be new, and counts whole. That also holds five minutes after any failed scrape. `instance:sojourn_newly_scraped:bool` excludes this only once the uptime is over 600 s, though a counter is too old from 300 s.

**Fix.** Where the scrape of 5 minutes ago failed, the same process's earlier scrapes say which series are old. That also mends the opposite fault: on an old collector, a new series lost its first burst for as long as the gap had lasted.

**Rejected.** Lowering the 600 s to 300 s would drop a new series' burst for a moment, 5 minutes after every start, and so clear its alert.

**Cost.** Each of 21 rules reads one more range.

**Test.** "five minutes after a scrape that failed, an old series is not new, and a new one is not old", in `deploy/prometheus/rules_test.yml`, and `tests/finds/alerts/young_collector_was_frozen.py`.
