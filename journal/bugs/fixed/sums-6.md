# sums-6: `verify` refused sound reports

State: fixed.

A model tester found it, on real processes of 0.7.0. One was for a renamed site, and one had only a line to "any".

**Cause.** A report did not state its filters, so they were guessed from its lines.

**Fix.** It states them as `only_src_site`, `only_dst_site` and `only_from`. They are not hashed, so earlier hashes stand. They are still guessed for a report with none and no total, whose lines are the same under any filter.

**Test.** `test_a_report_verifies_with_its_watches_and_an_edited_one_does_not`.
