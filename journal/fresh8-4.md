# fresh8-4: Two strays in an outage gave it to the other carrier's window

State: fixed.

A model tester found it. It was a regression of [window-ways](window-ways.md)'s fix.

**Fix.** A minute that was down for over four fifths of its time had no say in which way a path took. [judge-1](judge-1.md) refined that.

**First try.** Trouble kept the way that it began on for as long as it lasted. But a path that failed over from Red in its window, and then had an outage on Blue in every minute, was `met` with no loss.

**Left.** The first two troubled minutes after a change of way still go by those before them. So does a new way that is down for over four fifths of each minute, and delivers too little to be told from strays, or has strays of the old way too.

**Tests.** `test_strays_in_an_outage_do_not_change_whose_it_is`, `test_a_window_takes_no_flapping_of_the_carrier_that_a_path_failed_over_to`.
What is left: `test_fresh8_4_a_window_takes_no_outage_of_the_second_minute_on_another_carrier`.
