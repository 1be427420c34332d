# operator-14: `up` never started again after `remove-collector`

State: fixed.

A model tester found it, on real processes. It waited for the removed collector, which is never ready.

**Fix.** It passes over a collector that says that it is no member, and gives its orders to all collectors in turn. The removed one still
runs, so it can be added again.

**Test.** `test_up_passes_over_a_collector_that_was_removed`.
