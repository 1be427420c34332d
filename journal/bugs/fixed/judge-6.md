# judge-6: one outage of a polled path was 24 incidents

State: fixed.

A model tester found it, on real processes. It was a regression of [auditor-3](auditor-3.md)'s fix. The path had three packets every 150 s.

**Cause.** The usual wait for a lost sample was taken from within one poll.

**Fix.** A silence splits no outage if it is within a factor of two of the silence before, and at most 20 minutes long.

**Not chosen.** No limit: a daily job that failed twice would be charged as a day's outage.

**Test.** `Timeline.PollsThatFailInARowShowOneOutage`.
