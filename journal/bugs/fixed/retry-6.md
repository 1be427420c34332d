# retry-6: A path's outage was missing from `outage_minutes` if a busier path failed later

State: fixed.

A model tester found it. A line had 130 unavailable seconds beside 0 minutes, and so had any report on `end_to_end`.

**Cause.** An incident was chosen by its own times, which are its busiest path's. And `end_to_end` makes no incident of what `wan` shows.

**Fix.** It is chosen if any of its paths was troubled in the period. A report's incidents are made from its own segment alone.

**Test.** `test_a_report_has_each_paths_own_outage_and_holds_a_shared_one_to_the_carriers_limit`.
