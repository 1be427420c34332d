# falconer-7: after the upgrade, `verify` prints another hash for the same report (REGRESSION since 0.7.0)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer, narrow: a hash that was handed to a carrier no longer matches, and nothing says why. Saved evidence still gives the old one.
- **Promise:** P269, P270. It takes the upgrade, and a carrier's report whose lines all have one source or one destination, while other paths exist.
- **Shows:** `verify` against the cluster says `All 2 lines match` before and after, with different hashes. The old evidence is of the direction b to a alone, and the new one of all paths.
- **Cause:** `Claims::possible_requests` (src/reports/proof/claims.cpp:183) guesses the request behind a report, and the hash covers the sums of the first guess that fits. 0.7.0 tried the narrowest first. For a report with a total, this release tries the widest first. A first guess at the cause, new bits in the sums' traces, was wrong.

**Fix.** The total must still be true of all paths. Once it is, the hash and the evidence are those of the fewest paths that give the same report, as in 0.7.0.

**Rejected.** Doing so only for 0.7.0's reports: their bytes are the same as today's. Printing two hashes: the evidence can bear out only one.

**Cost.** Up to three more reports are made. For such a report `verify` says which sites the total covers, since its evidence shows no others.

**Test.** `test_a_carriers_report_with_one_source_has_the_hash_of_that_sources_sums`, and the script falconer-7.
