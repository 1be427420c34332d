# glazier-4: `verify` refuses 0.7.0's report for one carrier and one site (REGRESSION since 0.7.0, 41417f1a)

State: no fix.

A model tester found it, and read the cause in the code.

- **Severity:** medium to high: a genuine report reads as altered, in plain use after the upgrade.
- **Promise:** P269. It is a variation of [sieve-4](fixed/sieve-4.md).
- **Shows:** 0.7.0 makes a report with `--carrier Blue --src-site north`, and verifies it. After the upgrade, `verify` exits 1: 'the total, on "Blue": sent is "600", but the evidence has "1200"'. It passes with no site, and with evidence that was saved before.
- **Cause:** 0.7.0 states no filters in a report. Since the fix of [sums-6](fixed/sums-6.md), `Claims::possible_requests` (src/reports/proof/claims.cpp) guesses none for a report with a total, under the rules of 0.7.0 too.

**Test.** `tests/finds/proofs/old_report_for_one_carrier_and_site.py`, which needs `$RELEASE_0_7`.

**No fix.** That report is byte for byte what a forger gets by putting one site's total into the carrier's report ([outlets-11](fixed/sums-7.md)), and `test_one_sites_total_does_not_pass_for_the_carriers` builds it. One of the two must be judged wrongly, and a pass would be the worse error.

`verify` no longer says that the figures differ. It finds the filter, says that the total is true only under it, and how to make the report again.

outlets-11 had been passing only because its forged line had a cell too many. It now forges what 0.7.0 would write.

It now begins with "the report cannot be proved". The script still fails, since it asks for exit 0.
