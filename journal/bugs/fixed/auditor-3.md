# auditor-3: `outage_minutes` counted time in which the far probe was off, or nothing was sent

State: fixed.

A model tester found it, on real processes. Two outages of 10 s, 50 minutes apart, gave one incident and 50 outage minutes, beside 20 unavailable seconds.

**Cause.** Only a delivery ends a row's outage, and incidents took all of the time from its first failed second to its last.

**Fix.** Incidents take the parts that failed seconds bear out. A break of over ten times a part's mean interval ends it, and only a proven run begins the next. Rows' counts of outages are final, and stay as they were.

**Not taken.** A split at every unknown second would list one outage at a flapping tap many times. A split at a fixed 120 s would cut a dead path that has a sample every 40 s about four times an hour.

**Left.** A shorter break still counts: up to 10 s on a busy path.

**Test.** `Timeline.AnOutageIsNotShownForLongTimeThatNobodySaw`.

**Since 0.6.0.** A report's rows give the unavailable seconds themselves, which hold no break of any length, and `outage_minutes` adds up those. An incident still spans a short break.
The test is `Timeline.AShortBreakLeavesOneIncidentButIsNoUnavailableTime`.

**The short break** is a limit: a path that stays dead while its tap flaps gives the same rows as two outages. docs/incidents.md says which is listed, and `Timeline.AShortBreakLeavesOneIncidentButIsNoUnavailableTime` holds both figures.
