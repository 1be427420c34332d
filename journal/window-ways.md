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

**Left.** Once its seconds have expired, a minute that took both ways is left out whole unless it had an outage. So is an hour, once its minutes have.

**Tests.** `test_a_window_takes_the_minutes_in_which_a_path_was_on_its_carrier`, `test_a_window_takes_no_outage_on_the_other_carrier_of_a_site_that_lacks_the_senders`, `Exclusions.AStrayOnTheirCarrierTakesNoMoreOfAMinuteThanItsOwnSecond`.
