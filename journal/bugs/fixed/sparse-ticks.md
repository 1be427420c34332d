# sparse-ticks: A coarse clock went unnoticed in a sparse capture, and delays left their bound

State: fixed.

A model tester's generator showed it while [stepped-sides](stepped-sides.md) was being fixed: with ticks of 1 ms, 80 frames a second and a path of 0.3 ms, up to 66 rows were outside their bound.

**Cause.** A tick was believed only once frames shared stamps in runs of three lengths ([field-4](field-4.md)). Sparse frames seldom share one.

**Fix.** Gaps of twelve different lengths with a common divisor show it too. Evenly paced traffic has only a few.

**Cost.** Made-up captures with irregular times in whole milliseconds get a millisecond more in their bounds, unless their clock is declared.

**Test.** `FileSealing.FindsTheTickOfFramesThatShareNoStamp`.
