# fresh6-1: one packet a minute on another carrier let that carrier's window erase an outage

State: fixed.

A model tester found it. It was a regression of [record-2](record-2.md)'s fix, and the line read `met`.

**Cause.** A minute counted as on the window's carrier if any of its packets was. **Fix.** All must be.

**Cost.** A path that always spreads over two carriers has neither's window left out.

**Test.** `test_a_window_takes_no_outage_of_a_path_that_was_on_another_carrier`.
