# torn-incidents: Heavy loss on one thin path was listed in pieces, and an outage from too late

State: fixed.

The first showed while mending [merged-incidents](merged-incidents.md), and a model tester saw the second once.

**Pieces.** At 5 packets a second, 50% loss takes four or five in some seconds. Those were outages, and cut the burst up: 97 of 200 such bursts were one incident.
An outage inside a burst is now dropped if the loss between the outages could explain it, and 199 are. The cost is a second search of each path that had an outage.

**Too late.** Of two paths that were down from 1150 and 1200 until 1260, the busier gave the incident its start. A path that surely was down earlier now gives it.

**Tests.** `Incidents.HeavyLossOnOneThinPathIsOneThoughSomeSecondsLoseAll` and `Incidents.AnOutageBeginsWithTheFirstPathThatWasSurelyDown`.
