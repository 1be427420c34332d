# report-dates: The console's report for a month in local time began 23 hours early

State: fixed.

A lead of a model tester. The period's start is rounded down to a chart's step, which is a day for a month, and the report's links took it.

**Fix.** They take the period as it was given. No cost.

**Test.** `test_a_report_covers_just_the_period_that_was_given`.
