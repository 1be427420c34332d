# clients-13: a read of the clock source that hangs is shown nowhere, and no later source is ever read

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Severity:** other broken promise. **Promises:** P75, P74. A lead of probes/FINDS.md.
- **Trigger:** one read of the clock file hangs, as on a dead mount. The operator applies a good `path`.
- **Got:** `clock.problem` is null throughout. 45 s after the `apply` the probe has no anchor, and rows have `basis: traffic`. No bound was wrong.
- **Cause:** `reading_clock_` (src/probe/probe.cpp:181) stays set, with no time limit, and the pool has one thread.
