# plumb-7: a loose source outvoted good ones

State: fixed.

A model tester found it in the fix of [delays-12](delays-12.md). It was never released. With all collectors 400 ms off, one source that was good to 0.5 s confirmed them, and 24 of 24 good rows were degraded.

**Cause.** A source agreed whenever its range held the collectors' time.

**Fix.** It must also be tight enough to rule out the 250 ms by which another differs.

**Test.** `AxisTest.ASourceTooLooseToTellConfirmsNothing`.
