# assayer-5: after chrony loses its source, delays lie outside their bound

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. Wrong delays that are not flagged, after one ordinary fault, with default settings.
- **Promise:** P7, P69, P76.
- **Shows:** a real chronyd follows a GNSS receiver at its default poll of 16 s. The receiver loses its fix, and the crystal wanders by 4 ppm, within `holdover_drift_ppm`. For a minute rows keep the basis `anchor`, and their bound grows by only 1 ppm. After 50 s a delay is 200 µs off, within 73 µs, and is not degraded. The bound is still too small after 100 s. The path is degraded after 77 s, not about 30.
- **Cause:** `parse_chrony_tracking` (src/probe/seal/clock_readings.cpp) takes chrony's extrapolation for a fresh reading until four updates are missed. Its dispersion allows only for chrony's `maxclockerror`, and nothing adds `holdover_drift_ppm` for the time since the last update. Holdover then starts from the last such reading.

**Test.** `tests/finds/clocks/chrony_loses_its_source.py`.

**Fix.** Once an update is overdue, a reading's error grows by `holdover_drift_ppm` since the last update. Rows outside their bound fell from 138 of 160 to 26, all before the first missed update. `Chrony.AnAnswerIsUncheckedOnceAnUpdateIsOverdue` and `AxisTest.TheCrystalMayHaveWanderedSinceTheSourcesLastUpdate` test it.

**Wrong guess.** An update was first called overdue after one poll. A real chronyd showed that a healthy receiver's age runs from 8 to 24 s at a poll of 16, so the limit is one and a half polls and 4 s.

**Second fix.** The error now grows from the last update at all times. At a poll of 16 s that degrades good clocks, so the manual and `doctor` ask for 2 s. See [the largest movement](../../largest-movement.md).
