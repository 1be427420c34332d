# fresh12-2: one small flow that failed over gave an outage to the other carrier

State: fixed.

A model tester found it, on real processes. It was a regression of [judge-2](judge-2.md)'s fix. Blue was down for 20 minutes in Red's window, 6% of the packets went round by Red, and Blue's line was `met`.

**Cause.** A minute that was down throughout had a say in the path's way, if it delivered enough and all by one way.

**Fix.** It must also have been up for three seconds for each of its outages, as a way that flaps is. Those at both ends count, so one spell inside a minute needs six.

**A second cause.** The case then still failed in one run, and an older build had too. A rolled-up minute whose few deliveries all took Red was left out whole, with its outage, though its seconds were not.
Such a minute is now read again from its seconds, and stays once they have expired, as one that took both ways does. [record6-2](record6-2.md) narrowed that. That is tested on a store: seconds did not expire in the time that the runs on real processes had.

**Cost.** A new way that is up for less goes by the old one again. That was 1 of 8 random stories of flapping. It is open as [fresh15-2](fresh15-2.md).

**Left.** A flow that gets round still takes the outage with it, if it makes a fifth of the seconds good, has a packet in every second, or comes in bursts of three to six seconds. By the minute that looks like a new way with heavy loss.
With random arrivals and 6 to 14% going round, 7 of 8 stories were wrong, as they were before judge-2's fix. With bursts 2 of 8 are, where none was before it and 6 were after it.

**Tests.** `test_nor_does_a_small_flow_that_gets_round_the_outage`, `Exclusions.TakeNoOutageFromAMinuteWhoseFewDeliveriesAllTookTheirCarrier`. What is left: `test_fresh12_2_a_quarter_of_the_packets_that_get_round_an_outage_do_not_change_whose_it_is`, `test_fresh12_2_nor_do_bursts_that_get_round_it`.

**How it ended.** [A window now takes a path whole, not at all, or in doubt](../../windows-in-doubt.md), and the votes are gone. Both cases that were left are stories of `test_the_ranges_hold_the_truth_where_a_path_took_both_ways`.
