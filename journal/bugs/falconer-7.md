# falconer-7: after the upgrade, `verify` prints another hash for the same report (REGRESSION since 0.7.0)

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer, narrow: a hash that was handed to a carrier no longer matches, and nothing says why. Saved evidence still gives the old one.
- **Promise:** P269, P270. It takes the upgrade, and a carrier's report whose lines all have one source or one destination, while other paths exist.
- **Shows:** `verify` against the cluster says `All 2 lines match` before and after, with different hashes. The old evidence is of the direction b to a alone, and the new one of all paths.
- **Cause:** `Claims::possible_requests` (src/reports/proof/claims.cpp:183) guesses the request behind a report, and the hash covers the sums of the first guess that fits. 0.7.0 tried the narrowest first. For a report with a total, this release tries the widest first. A first guess at the cause, new bits in the sums' traces, was wrong.

**Test.** `tests/finds/falconer/falconer-7.py`.
