# stayed-open: `analyze` gave up with "stayed open" after a clock jumped seconds ahead for a moment

State: fixed.

A model tester's generator showed it while [step-and-back](step-and-back.md) was being fixed.

**Cause.** The frames from the jump raise their batch's axis error, and so a verdict reads further back. `analyze` had by then dropped that input, going by the axis errors that it had seen so far.

**Fix.** It keeps what a verdict can read at the largest axis error, as collectors do. That holds 20 s of input where it held 14.

**Test.** `test_a_clock_that_jumps_seconds_ahead_for_a_moment_stops_no_analysis`.
