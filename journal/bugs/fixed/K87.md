# K87: The mixes left out what is known to give wrong rows

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0.

Two mixes in five now get a fourth fault, however thin their traffic is: a leak, a step, a slew of 83,333 ppm, a tap's late copies, or a second of 20,000 packets.
It is drawn apart, so the first three are as they were. Mixes with local frames also have internet traffic and a VPN user ([background](../background.md)).
Late heartbeats are back on the beat where nothing is lost. Only two sites that slew as one stay out, since they have a second truth (K103).

**Tests.** `test_no_mix_fails_but_those_that_are_known_to[full]` and `test_traffic_from_the_internet_changes_no_row`.
