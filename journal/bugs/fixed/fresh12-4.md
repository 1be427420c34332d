# fresh12-4: 1.2% loss of other traffic hid a tunnel's outage from the incidents

State: fixed.

A model tester found it, on real processes. It was a regression of [judge-7](judge-7.md)'s fix.

**Cause.** The loss in `wan` was credited to the tunnel's edge probe, though another edge's row of `end_to_end` had all of those packets.

**Fix.** What the path's other edges lost in that time is taken off first. This can only list more, never hide more. [fresh15-4](fresh15-4.md) mended what it listed twice.

**Left.** judge-7's cost stays where the other traffic passes no edge probe.

**Test.** `Incidents.LossThatAnotherEdgeSentHidesNoOutageOfATunnel`.

**How it ended.** Rows of `egress` now count unseen packets. Where an edge's unseen samples could be half of what an episode lost, the number lost in `wan` explains none of its trouble: `Incidents.LossOfTrafficThatPassesNoEdgeHidesNoOutageOfATunnel`. Asking for half of all the edge's packets still hid the outage of a tunnel that ran for a part of the hours read. The price is that judge-7's repeats can come back at an edge with a tunnel.

**The repeats** at an edge with a tunnel are a limit, in docs/incidents.md. Both entries are true, and the rows cannot say whether they are of the same packets.
