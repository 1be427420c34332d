# delays-15: a clock file's old line was taken for a new one

State: fixed.

A model tester found it. A system clock ran 20 ppm fast, and the file's writer stopped. 22 to 26 of 60 rows lay outside their bound.

**Cause.** Each read dated the line's offset to the present, and allowed only `holdover_drift_ppm` for its age. Every test's clock file had a constant offset.

**Fix.** A line keeps its `AS_OF`, and is carried to the time of the read at the rate that the lines show, or with `max_drift_ppm` until they show one.

**Not built.** Handing the old `AS_OF` straight to the holdover looked enough. But on an interface that runs on the crystal, and the crystal's distance from the system clock at `AS_OF` is not known. So the lines have a rate of their own, on the system clock.

**Cost.** Until the file's second line, the error grows by `max_drift_ppm`. With a line every 1.25 s it reached 228 µs in the probe's second second. A file that is written once no longer gives a tight bound.

**Test.** `ClockFile.KeepsTheTimeOfItsLine`, `AxisTest.AClockFilesLineIsCarriedForwardFromItsOwnTime`, and `tests/finds/clocks/old_line_in_a_clock_file.py`.
