# desk-12: Removing a site dropped its watch's line from past reports

State: fixed.

A model tester found it: the total of a past period turned from `breached` to `met`.

**Cause.** Thresholds come from the newest file that has a line's sites, but watches were read only for the newest file's thresholds.

**Fix.** They are read for every file that still gives some line its thresholds.

**Test.** `test_a_removed_site_keeps_its_watchs_line`.
