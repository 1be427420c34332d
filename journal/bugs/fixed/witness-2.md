# witness-2: after an edit of a watch, its earlier rows read as no traffic

State: fixed.

A model tester found it, on real processes of 0.7.0. A follower skipped 28 of 36 rows, with no warning.

**Cause.** Rows are chosen by the newest file, for every second.

**Fix.** Answers name the seconds in which the watch had other flows, as `renamed`.

**Test.** `test_the_flows_of_an_edited_watch_name_the_time_before_the_edit`.

**Left.** Those rows are named, and not given. The counters of watches now go by the file of each second.
