# console-3: a held link changed

State: fixed.

A model tester found it. A held day's end moved on by two minutes, and the last point of a week counted packets after the end.

**Cause.** The end was widened to a whole row once the clock had passed that row, and the API's rows are whole in any case.

**Fix.** The end stays where it is, and the last, shorter row is asked for by itself. Only expiry widens it.

**Test.** `test_a_held_period_takes_in_nothing_after_its_end`.
