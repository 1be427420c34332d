# window-ways: A carrier's window still erased other carriers' loss, and missed some of its own

State: fixed.

Found by reading the fixes of [fresh6-1](fresh6-1.md) and [fresh6-2](fresh6-2.md). The first four rows were then shown on real processes, and the last on a store.

| With Red in maintenance | What the report did | Cause |
|---|---|---|
| A path leaves Red, and then loses 25% on Blue | Left that loss out | The window was taken whole or not at all, and only outages had a say |
| A path moves to Red in the window, or has an outage on each | Counted Red's outage | The same |
| A path is on Red only within the window | Counted Red's outage | Its sum lacked those seconds, so nothing said that it crossed Red |
| The far site has Red and Green, and Green fails | Left that outage out | A second with no delivery names both, and either was enough |
| One stray on Red, in a minute that has been rolled up | Left out Blue's loss in that minute | A roll-up names every carrier of its seconds |

**Fix.** The window is taken minute by minute, for any troubled path whose far site has the carrier. A second that names two carriers and no exit is left to that. A roll-up that took both ways is read again from finer rows.

**Cost.** One more query for each window in a period with trouble on such paths, and a second reading of such minutes, up to [a limit](fresh8-6.md).

**Mended further.** Once its seconds had expired, such a minute was left out with all of its loss. On real processes a line that lost 1,200 packets on Blue was then `met`.
That loss is now unknown, so the line's range allows for it, and that line is `inconclusive`. The cost is that Red's own loss in such a minute is unknown too.
Naming the minutes in `unavailable` was not chosen: one failover would leave every line of a month `inconclusive`.

**Left.** A roll-up does not say which of its seconds took which way. So such a minute's loss cannot breach a line, and its deliveries and delays are left out. A path with no other minute has no line. The same goes for an hour, once its minutes have expired.

**Tests.** `test_a_window_takes_the_minutes_in_which_a_path_was_on_its_carrier`, `test_a_window_takes_no_outage_on_the_other_carrier_of_a_site_that_lacks_the_senders`, `Exclusions.AStrayOnTheirCarrierTakesNoMoreOfAMinuteThanItsOwnSecond`.
`Exclusions.TheLossOfAnExpiredMinuteThatTookBothWaysIsUnknown`. What is left: `test_window_ways_a_stray_takes_no_more_of_an_expired_minute_than_its_own_second`.

**How it ended.** [A window now takes a path whole, not at all, or in doubt](../../windows-in-doubt.md), and the votes are gone. A sum is the same before and after its seconds expire: `Exclusions.GoByWherePacketsLeftAndSoTakeTheSameAtEveryAge`. No exact answer exists: `test_no_capture_shows_which_way_a_lost_packet_was_sent`.
