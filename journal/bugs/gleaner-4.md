# gleaner-4: true clock files with a line a second are degraded (P71)

State: no fix.

A model tester found it, and read the cause in the code.

Stream probes, perfect clocks, lines good to 90 µs. With --long, 74 of 92 rows are degraded: the bound falls from 226 to
199 µs in 90 s. The release has 191 to 195, and none. Unlike plumb-4, this follows the manual's advice.
Likely cause: `Holdover::anchor` takes the worst of both neighbours, each carried at the rough rate's doubt.

**Test.** `tests/finds/clocks/clock_file_with_a_line_a_second.py`.

**No fix.** Lines that all say 0 ± 90 µs for 10 s are also those of a clock that drifts by 18 ppm, and is over 100 µs off before the next line. `AxisTest.LooseLinesThatSayNoOffsetMayBeOfAClockThatDrifts` builds that second truth. 0.7.0's tighter bound is false in it. Interpolating between two lines would fail where a daemon steps the drift back.
