# plumb-5: a source that was mended during a cut stayed dropped

State: fixed.

A model tester found it in the fix of [delays-17](delays-17.md). It was never released. The bound stayed at 10 ms for the whole cut.

**Cause.** Only the collectors' word ended a difference.

**Fix.** It also ends when the source moves to their last time. The growth of that time's error still ends nothing.

**Test.** `AxisTest.ASourceThatIsMendedDuringACutAgreesAgain`.
