# fresh8-4: Two strays in an outage gave it to the other carrier's window

State: fixed.

A model tester found it. It was a regression of [window-ways](window-ways.md)'s fix.

**Fix.** A minute that was down for over four fifths of its time had no say in which way a path took. [judge-1](judge-1.md) refined that.

**First try.** Trouble kept the way that it began on for as long as it lasted. But a path that failed over from Red in its window, and then had an outage on Blue in every minute, was `met` with no loss.

**Left.** The first two troubled minutes after a change of way still go by those before them. So does a new way that is down for over four fifths of each minute, and delivers too little to be told from strays, or has strays of the old way too.

**Two tries at that, both undone.** Each was run on real processes, on random stories with a known truth.

| A troubled minute that took one way goes by that way, if | Outage soon after a change | Failover after an outage |
|---|---|---|
| Never, as now | 6 of 8 wrong | 1 of 16 wrong |
| The minute before had a packet by that way | None | 4 of 16: one stray by the new way gives it the old one's outage |
| It had ten good seconds before its first outage, which also outvotes earlier minutes | 1 of 8 | 8 of 16, for a cause that was not traced |

Wrong means that over a fifth of the lost packets went to the wrong carrier. The second try also did worse on flows that get round an outage in bursts.
With two other seeds it did no worse on failovers, but the present rule itself had 16 of their 32 wrong, for a cause that was not traced either.
Since the second cause in [fresh12-2](fresh12-2.md) was fixed, the present rule has none of 24 plain failovers wrong, and 6 of 24 with a stray a minute by the new way.
All six left Red in its window. Minutes with a stray do not count as Red's, so its outage just before the failover stays in the report.
A failover after an outage is the commoner case, so neither was kept. A fix probably needs the ways of seconds, and not of minutes.

**Tests.** `test_strays_in_an_outage_do_not_change_whose_it_is`, `test_a_window_takes_no_flapping_of_the_carrier_that_a_path_failed_over_to`.
What is left: `test_fresh8_4_a_window_takes_no_outage_of_the_second_minute_on_another_carrier`, `test_fresh8_4_a_window_takes_its_carriers_outage_just_before_a_failover_in_spite_of_strays`.

**How it ended.** [A window now takes a path whole, not at all, or in doubt](../../windows-in-doubt.md), and the votes are gone. Both cases that were left are stories of `test_the_ranges_hold_the_truth_where_a_path_took_both_ways`.
