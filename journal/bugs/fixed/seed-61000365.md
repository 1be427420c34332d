# seed-61000365: a blind row was missing between two runs

State: fixed.

The simulation found it. No report of a probe's first run had been acknowledged when it restarted, and its newest reports came first.

**Cause.** Its term began at its opening gap or its oldest batch, and neither had come. A second in the gap between its runs turned final with no row.

**Fix.** Any other gap follows a report too, so the term begins no later than that.

**Test.** `Silence.BetweenRunsGetsBlindRowsBeforeTheFirstRunsReportsHaveCome`.
