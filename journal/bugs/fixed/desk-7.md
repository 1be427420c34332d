# desk-7: An `end_to_end` report listed a carrier's window as left out, and counted it

State: fixed.

A model tester found it: `breached`, for a path that was down only within the window.

**Cause.** A carrier's window was matched by a row's carrier or hand-off. `end_to_end` from an edge has neither.

**Fix.** There the window takes every path of a site that has the carrier. At a site with two carriers that leaves out the other's traffic too, since the segment cannot tell them apart.
An `egress` report no longer lists carriers' windows.

**Test.** `test_end_to_end_leaves_out_the_window_of_a_carrier_that_it_crosses`.
