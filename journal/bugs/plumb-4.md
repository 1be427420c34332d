# plumb-4: a true clock file with a line every 8 s is degraded

State: no fix.

A model tester found it in the fix of [delays-15](fixed/delays-15.md). With lines good to 50 µs, 13 of 27 rows are degraded, where 0.7.0 had none.

**Cause.** Few and loose lines show the rate only roughly, and the bound grows by that doubt. 0.7.0 assumed that the rate was zero, which gave false bounds. So the fix stays, and the manual asks for a line a second.

**Test.** `tests/finds/clocks/clock_file_with_rare_lines.py`.

**No fix.** The argument of [gleaner-4](gleaner-4.md) holds for any spacing. There, lines that all say 0 ± 90 µs for 10 s are also those of a clock that drifts by 18 ppm, and is over 100 µs off before the next line. `AxisTest.LooseLinesThatSayNoOffsetMayBeOfAClockThatDrifts` builds that second truth. 0.7.0's tighter bound is false in it. Interpolating between two lines would fail where a daemon steps the drift back.
