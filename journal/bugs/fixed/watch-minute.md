# watch-minute: Once seconds had expired, a host that left a watch took its last minute's loss along

State: fixed.

A model tester read it in the code, as what was left of [office-6](office-6.md). A `breached` line turned `met`.

**Fix.** The minute in which a watch changed is read under each definition. If they give other rows, its packets are unknown.

**Cost.** Two more queries for each change, and a short period with such a minute is `inconclusive`.

**Test.** `Routes.ReportNoWatchAsMetIfAHostThatLeftItLostPacketsInAMinuteWhoseSecondsAreGone`, on a made-up cluster. It was not shown on a real one, whose newest seconds do not expire soon enough.
