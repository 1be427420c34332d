# carter-3: `verify` fails on a true report whose only line is a silent watch's

State: fixed.

A model tester's record of clients found it.

- **Severity:** low: a true report cannot be proved, in plain use.
- **Promise:** P269.
- **Shows:** a watch has an `[[sla]]` that names no site, and the period had no traffic. The report's only line is the watch's, from "any" to "any". `verify` exits 1 with `src_site: the network file has no site named "any"`.
- **Cause:** `Claims::possible_requests` (src/reports/proof/claims.cpp) guesses a filter from a site that all lines share, and asks for that first. It takes the placeholder of `LineSet::add_silent_watches` for a site, and `check_against_cluster` (src/cli/verify_report.cpp) does not survive the refusal.

**Fix.** A watch's line from or to "any" gives no guess at a filter.

**Test.** `tests/system/test_verify_silent_watch.py`, and the script carter-3.
