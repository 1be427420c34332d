# desk-14: Traffic that went round a carrier in its window counted as unseen

State: fixed.

A model tester found it: coverage was 77% and the line `inconclusive`, though all was well outside the window.

**Cause.** As [desk-7](desk-7.md). The window was cut out of `wan`, but not out of the `egress` that it is compared with.

**Fix.** It is cut out of the `egress` of the sites that have that carrier alone ([retry-5](retry-5.md)).

**Left.** A path that meets the carrier only at its far end can still show unseen packets. It is neither carrier's.

**Test.** `test_traffic_that_goes_round_a_carrier_in_its_window_is_not_unseen`.

**How it ended.** A window now takes every segment of the paths of a site that only its carrier serves, by whichever carrier they left. The test's `Red` case is what was left. Where the far site has two carriers, a window that takes a path by its deliveries takes the `egress` of a source with one hand-off too.
Where both ends have two, a row of `egress` does not say by which circuit a tunnel left. Its packets truly were unseen, and only widen the range: `test_it_only_widens_the_range_if_it_may_have_left_by_another_circuit`.

Rows of `egress` now [count their own unseen packets](../../counts-for-readers.md), so time that `wan` lacks makes none: `WanSight.TakesTheWordOfEgressWhateverWanHolds`.
