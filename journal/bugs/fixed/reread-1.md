# reread-1: With scrapes a minute apart, any dead probe kept every loss alert from firing

State: fixed.

A model tester found it, in the fix of [alerts-1](alerts-1.md).

**Cause.** A path was held up unless `increase(...[1m])` was above 0. That has no value where the minute holds one scrape, so every path was held up while any probe was dead.

**Fix.** The counters are compared with their values a minute earlier, which needs only one scrape.

With a real Prometheus, scraping each minute beside a probe that never reported, 5% loss raised nothing in 300 s. It now fires at 110 s.

**Not chosen.** `irate` over 5 minutes. A dead collector's last two scrapes would then pass for movement.

**Test.** "a dead probe elsewhere holds up no alert, though a minute has only one scrape", in `deploy/prometheus/rules_test.yml`.
