# delays-3: a true clock file for a drifting clock was said to jump

State: fixed.

A model tester found it. With a line a second and 40 ppm, 74 to 80 of 80 rows were degraded.

**Cause.** As for [delays-15](delays-15.md).

**Fix.** The same. No row is degraded now.

**Cost.** As there.

**Test.** `ClockFile.KeepsTheTimeOfItsLine`, `AxisTest.AClockFilesLineIsCarriedForwardFromItsOwnTime`, and `tests/finds/clocks/true_file_for_a_drifting_clock.py`.
