# row-availability: A row's availability counted chance runs of sampled loss as outages

State: fixed.

It is what was left of [office-8](office-8.md), which a model tester found. A path loses 2 of its 8 packets in every second, and is sampled 1 in 16. One run of 10,000 s gave a summed row with 23 outages and 144 unavailable seconds, where the report had none.

**Cause.** Three lost samples in a row made an outage, however often the path lost one.

**Fix.** Rows take the report's test, on their own seconds. A short row has too few to show that loss is rare, so the test now starts from one failed second in three, and lets the row's seconds outweigh that.
The counter holds a run's time back until the seconds before it rule chance out. Sums that were final before stay as they were, as for [row-variation](row-variation.md).

**Wrong guesses.** Starting from one in two doubted a dead path's five lost samples. And taking a short row's own rate as exact left 269 false outages in 10,000 minutes of 30% loss; letting the run raise that rate leaves 100.

**Cost.** In a row with few other samples, a true outage that lost three or four is suspect time. It is a test at 1%, so among many short rows a few still count a chance run, as may the counter when scattered loss begins.
`test_row_availability_counts_no_outage_in_any_minute_of_steady_loss` shows that, as an expected failure.

**Tests.** `test_availability_counts_no_outage_where_no_second_lost_over_half`, `Timeline.FewMinutesOfHeavyScatteredLossHaveAnOutage`, `Timeline.AFewSecondsDoNotShowThatASampledPathSeldomLosesASample` and `Pooling.ARunThatScatteredLossWouldGiveIsNoUnavailableTime`.

**A stricter test was weighed, and not made.** In a model of that test's traffic, 110 of 10,000 minutes count an outage at 1%, 20 at 0.1% and 9 at 0.01%, where a dead path would need 9 lost samples in place of 5.
So no level ends it. Any change would also alter sums that are final, unless a new stored flag told them apart.

**Since 0.6.0.** [Each second records](../../second-states.md) whether its packets got through, so a lost sample among packets that arrived fails no second, and the test of chance serves only old time.
In `test_no_outage_is_counted_in_any_minute_of_steady_loss`, all 12,000 s are available.
