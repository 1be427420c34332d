# plumb-6: a step between a clock file's first two lines was taken for a rate

State: fixed.

A model tester found it in the fix of [delays-15](delays-15.md). It was never released. 18 of 28 rows lay outside their bound.

**Cause.** A step of 400 µs in 8 s looks like 50 ppm, and the line was carried on at that rate.

**Fix.** It took three tries. Letting the carried line's bound also cover a rate of zero left 5 wrong rows, since a stream's holdover then found the same rate. Doing that there too left 1, in the slot just before the step. Now the readings on both sides of a slot bound it, and none is left.

**Cost.** On a system clock that truly drifts, the bound grows by half of that drift. A stream's first 4 s are looser.

**Test.** `AxisTest.AStepBetweenTwoLinesIsNotTakenForARate`, and `tests/finds/clocks/step_between_a_files_first_lines.py`.
