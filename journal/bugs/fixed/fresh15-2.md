# fresh15-2: after a failover, a Blue that is up for 5 s of each minute stays Red's

State: fixed.

A model tester found it, on real processes. In Red's window 8,580 packets were lost on Blue, and the line was `met`.
[judge-2](judge-2.md)'s fix had cured this case, and [fresh12-2](fresh12-2.md)'s brought it back.

**Cause.** A minute that is mostly down must be up for three seconds for each of its outages. The outages at both of its ends count, so one spell inside it needs six.

**Tried, and undone.** Counting the spells between the outages mended the tester's case. But by the minute, such a spell looks like a burst that gets round an outage of the old way.
Both builds ran on real processes, on the same random stories. Wrong means that over a fifth of the lost packets went to the wrong carrier.

| Counts | A new way that flaps | Bursts that get round an outage |
|---|---|---|
| Outages, as now | 4 of 24 wrong | 5 of 24 wrong |
| Spells | 1 of 24 | 16 of 24 |

Either mistake can give a false `met`.
Undoing fresh12-2's fix would be worse too: one small flow that fails over is commoner than a way that is up for so little.

**Test.** `test_fresh15_2_a_window_takes_no_flapping_of_a_new_way_that_is_up_for_five_seconds_a_minute`.

**How it ended.** [A window now takes a path whole, not at all, or in doubt](../../windows-in-doubt.md), and the votes are gone. The case is `flaps-most` in `test_the_ranges_hold_the_truth_where_a_path_took_both_ways`.
