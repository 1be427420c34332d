# assayer-1: a dead carrier is 100% available, and `met`, if another carries copies of its packets

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** high. A wrong final report, at the default rate, after one ordinary fault.
- **Promise:** P58, P66, P67.
- **Shows:** every packet goes over Red and Blue, and Red is dead for 20 s of 52. Its rows lose every sample of those seconds, yet they count as available. The report has 100% availability, no outage and `met`, and the incident is `loss`. It is the same at 20, 100 and 2,000 packets a second. Without the copies it has 61.5%, and `breached`. Two different flows with the same data, one on each carrier, show it too.
- **Cause:** `Search::read` (src/match/rows/unsampled.cpp) strikes a witness off `missing_` if any far probe lists it, before it looks at `exits_`. Blue's copies so set `passed` for Red.

**Fix.** A witness that also left by another carrier has arrived only if one of its own carrier's far probes lists it. With no lost sample such a second is not available, but no suspected outage either, since taps may see each other's frames.

**Test.** `tests/finds/reports/dead_carrier_beside_copies.py`.
