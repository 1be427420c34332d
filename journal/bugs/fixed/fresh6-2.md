# fresh6-2: a path that was moved off a carrier for its window lost an outage on the other

State: fixed.

A model tester found it. It was a regression of [record-2](record-2.md)'s fix: `breached` turned `met`.

**Cause.** The window was left out if the path was on its carrier at its start, or before any outage in it. **Fix.** It must have been so at each of those times.

**Cost.** A path with an outage on each carrier in one window has both counted.

**Test.** `test_a_window_takes_no_outage_of_a_path_that_was_on_another_carrier`.
