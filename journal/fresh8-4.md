# fresh8-4: Two strays in an outage gave it to the other carrier's window

State: fixed.

A model tester found it. It was a regression of [window-ways](window-ways.md)'s fix.

**Fix.** Trouble keeps the way that it began on for as long as it lasts.

**Test.** `test_strays_in_an_outage_do_not_change_whose_it_is`.
