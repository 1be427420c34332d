# readers-9: a carrier's report left out a path that is wholly in a tunnel

State: fixed.

Found by a model tester. With no `wan` row its line had no carrier.

Fix: it gets a line for each carrier of its source, as does a watch.

Test: `SlaReport.APathThatIsWhollyInATunnelCountsAgainstItsCarrier`.
