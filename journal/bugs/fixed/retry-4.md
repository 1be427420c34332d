# retry-4: `verify` rejected true sums over a period in which a site was renamed

State: fixed.

A model tester found it, in the fix of [desk-3](desk-3.md).

**Cause.** Evidence named the renaming in `unavailable`, so `verify` took the cluster to be hiding seconds.

**Fix.** It no longer does. Evidence is asked for by a row's own names, and lacks nothing under them.

**Test.** `test_a_site_that_is_gone_keeps_its_watch_and_a_renaming_leaves_evidence_whole`.
