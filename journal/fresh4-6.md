# fresh4-6: heartbeats over two carriers that are lost in an `ingress` outage can read as delivered late

State: open.

A model tester found it, in 5 of 20 seeds. Identical beats go over two carriers, the far router keeps the first copy, and all is dropped behind it for 3 s. About ten lost beats are delivered, up to 1.5 s late. They used to be unknown.

**Cause,** by reading. It is a regression of [two-carrier-beats](two-carrier-beats.md). `gather_carriers_copies` clears the senders' doubts, so the outage's last beats are paired with the first arrivals after it.

No fix has been tried. That change stays, since without it every such beat counts twice, with no outage.

**Test.** `test_fresh4_6_beats_that_are_lost_in_an_outage_are_not_delivered_late`.
