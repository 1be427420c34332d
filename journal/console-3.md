# console-3: a held link changes

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Steps:** open north → ops, Hold, choose "1 day", "6 hours" or "Today", and open the link again 3 minutes later.
- **Expected:** the same period and figures.
- **Got:** the end moved from 01:48:06 to 01:50:00, and a burst after the held moment appeared. At "7 days" and "This month", the reading under the chart
  counts packets after the end: 666 lost became 1,160.
- **Cause:** `periodOf` widens `end` only once the clock has passed the end of the row.
