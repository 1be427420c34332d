# console-8: Hold dropped the newest incidents

State: fixed.

A model tester found it. On a day, Hold moved the end back by up to 5 minutes.

**Cause.** It rounded the end down to a whole row. Since [console-3](console-3.md) no end needs that.

**Test.** `test_hold_keeps_the_newest_incidents_of_a_day`.
