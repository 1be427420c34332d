# K101: A source or declared clock is wrong by less than the path's delay, a declared minimum delay is false, or the kernel stamps over 20 µs late

State: no fix.

**Found** in the project's own runs and reading, up to 0.5.0.

Each case has a second truth with the very same captures at every probe, and other delays. `src/emulator/check/second_truth_test.cpp` builds both.

| Case | The other truth | Test |
|---|---|---|
| A source or declared clock is wrong by less than the delay | The round trip divides otherwise | `ADeclaredClockThatIsWrongByLessThanTheDelayLooksLikeAnotherDelay`, `WithTrafficBothWaysAWrongClockLooksLikeARoundTripThatDividesOtherwise` |
| A declared minimum delay is false, between free clocks | It is true, and the clock has another offset | The second of those, with no source |
| Stamps are late | The packets queued | `StampsThatTurnLateLookLikeAQueue` |
