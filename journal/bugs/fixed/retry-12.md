# retry-12: A shared path cleared a carrier by the other carrier's looser threshold

State: fixed.

A model tester found it, in the fix of [desk-11](desk-11.md).

**Cause.** The line borrowed its first carrier's table, whichever carrier the report was for.

**Fix.** A carrier's report holds it to that carrier's.

**Test.** `test_a_report_has_each_paths_own_outage_and_holds_a_shared_one_to_the_carriers_limit`.
