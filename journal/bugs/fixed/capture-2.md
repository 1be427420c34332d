# capture-2: A clock source that was behind for a moment stopped the probe

State: fixed.

Found by a model tester. After 5 s of a source that was an hour behind, no batch was sealed again, and the status said `ok`.

**Cause.** A clock that is behind waits for the axis. The end of that wait was worked out once, from the wrong offset.

**Fix.** A waiting cursor is placed again whenever the offset brings its slot nearer. The time between is a gap, `clock_step`. A probe now waits only while its clock is behind its reports, which the status already names.

**Tests.** `AxisWait.*`.
