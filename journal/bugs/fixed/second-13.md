# second-13: a replacement probe with a fast clock passed for a replay

State: fixed.

A model tester found it, on real processes. It was restarted before it was heard, and the time since the old machine's death waited 6 hours.

**Cause.** Only the probe's own clock dated the first run, so its batches looked older than the folder.

**Fix.** That date is corrected by how far the clock was off in the first run that was heard.

**Test.** `Closing/ClockAheadBy.AReplacementThatRestartedOutOfReachIsNoReplay`. Its second run now has the incarnation that a real one would.
