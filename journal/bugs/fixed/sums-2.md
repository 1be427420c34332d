# sums-2: a dead watch was `met` once it was renamed, or if it was added later

State: fixed.

A model tester found it, on real processes of 0.7.0. Its line had 1,200 of 6,000 lost and 100% availability.

**Cause.** A watch's seconds are recorded under its name of the time. A report took the path's time where it found none. No test changed a watch after its outage.

**Fix.** `WatchRecord` finds the name that the same flows had under each network file of the period, and joins those records. Time with no such name is unknown. A report's evidence now lists the watches, with numbers in place of their filters; the layout is the same.

**Test.** `test_a_renamed_watch_keeps_its_outages_and_a_new_one_claims_no_earlier_time`.

**Cost.** A watch that is added in a month cannot meet a threshold of availability for that month. The range's low end takes all earlier time as unknown, even time with no traffic.
