# lockman-3: a young collector that was frozen raises the loss alert again, for an outage long past

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low: a false critical alert that names the carrier.
- **Promise:** P16, P124. One ordinary fault, within 5 minutes of a collector's start.
- **Shows:** an outage of 15 s raises `SojournPathLoss` and `SojournWatchLoss`, which clear after 5 minutes. The collector that counted it was frozen for 100 s, two minutes after it started. Eight minutes after the outage both fire again, while the last 5 minutes have no loss.
- **Cause:** in deploy/prometheus/rules.yml a series with no value at `offset 5m` is taken to be new, and counts whole. That also holds five minutes after any failed scrape. `instance:sojourn_newly_scraped:bool` excludes this only once the uptime is over 600 s, though a counter is too old from 300 s.

**Test.** `tests/finds/lockman/lockman-3.py`.
