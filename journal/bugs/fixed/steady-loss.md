# steady-loss: Steady loss of 0.3 to 0.5% made thousands of incidents, and hid true ones

State: fixed.

A model developer found it with `incidents_bench 25 12 320 0.004`: 14,399 invented incidents in a day. With `25 12 10 0.004`, one that lasted all day took in seven true bursts.

**Causes.** A trace lists only seconds that lost 0.5%, and the background was taken from those alone. So a busy path's was far too low, and each listed second stood out. A very thin path's was always taken as 0.2%.

**Fix.** The loss in unlisted seconds counts too: it is the roll-up's sum less what its trace lists, so no format changes. A very thin path takes smaller cells, and a quartile is corrected for chance.

**Failed attempt.** The median of a thin path's cells hid loss that filled most of its time.

**Cost.** Where there is steady loss, a burst must be a little larger, as the manual always said.

**Tests.** `Incidents.ABusyPathsSteadyLossIsNoneThoughFewOfItsSecondsAreInTheTrace`, `Incidents.NorIsThatOfAVeryThinPathThoughItLastsForDays`.
