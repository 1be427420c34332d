# K61: A hub's hand-off warns that a subnet has moved for traffic that only passes through

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0. A hub's hand-off warns that a subnet has moved for traffic that only passes through.

**Fixed where it runs both ways.** Each end's packets have passed as many routers as those that the WAN brings from its site, and more than any of the hub's own. Such ends are not named.
The probe reads hop limits from 16 samples of each block, and only while it sees such traffic. The test is `EvidenceTest.TrafficThatComesFromAfarBothWaysOnlyPassesThrough`.

**Left.** With one-way traffic, a WAN that hides its routers, or no traffic of the hub's own, its tap has the same frames as if the subnet had moved. Only the other sites' probes could tell, and the probe logs the warning by itself.

**Tried, and not kept.** Naming no one-way traffic left the test failing, since its transit runs both ways: what it lacks is traffic of the hub's own. Naming nothing until the probe has its own site's hop counts passed the test.
But it also silenced the warning for a subnet that had truly moved, in `ASubnetThatHasMovedIsNamedWhereItNowAppearsUntilItLeaves` and `BothEndsAreNamedIfNothingShowsWhichHasMoved`. Unmeasured traffic with no warning is the worse fault.

**Test.** `test_k61_a_hub_does_not_call_transit_a_moved_subnet`.

**End.** A probe says that a subnet is at its site only if hop counts show it. Otherwise it says that the traffic passes its tap, and gives both causes: `test_a_hub_does_not_call_transit_a_moved_subnet`.
