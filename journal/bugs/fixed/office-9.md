# office-9: A blip on a path from Blue to Red raised the critical loss alert, on Blue

State: fixed.

A model tester found it, with a real Prometheus. The cause is [office-10](office-10.md)'s: the seconds in which nothing arrived made a series of their own, at 100% loss.

**Fix.** Such a second takes the carriers that most of the path's last seconds had ([paper-5](paper-5.md)).

A collector that takes a path over in the midst of an outage has seen no such second, so it reads the rows before. That costs a query or two, for which the direction's counters wait.

**Tests.** `Pooling.ASecondInWhichNothingArrivedStaysWithTheCarriersThatThePathCrossed` and `Routes.CountAnOutageThatTheyTakeOverOnTheCarriersThatItsPathCrossedBefore`.
