# clients-13: a read of the clock file that hung was shown nowhere, and no later source was read

State: fixed.

A model tester stalled one read of the clock file, as a dead mount does, and then applied a good `path`. `clock.problem` stayed null, and 45 s later the probe had no anchor.

**Cause.** The read had no time limit, and held the probe's only thread for readings.

**Fix.** The file is read on a thread that can be left behind, at most one for each path. After 2 s the reading fails with its cause. chronyc already had a time limit.

**Test.** `ClockFile.AReadThatHangsIsNamedAndHoldsUpNoOtherFile`. The tester's script holds.
