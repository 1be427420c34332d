# wheeler-2: an edge's wrong clock gives a `bad_clock` incident that names only the good hand-off

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** low. No regression: a variation of [delays-4](delays-4.md) that its fix does not reach.
- **Promise:** P276, and docs/incidents.md's "`probe` is the end with the poor clock, or is null if two contradict each other". One ordinary fault.
- **Shows:** north's edge is 5 ms late, at level 2. The degraded `wan` paths are an incident with `probe` north-h, whose clock is right. A second incident names both, for the hop between them only.
- **Cause:** the dispute drops both sources, so `suspects_of` (src/clock/blame.cpp) finds the hand-off at fault on `wan`. `blame_clocks` (src/reports/incidents/grouping.cpp) learns of a dispute only from a degraded path between the two, and traffic times that short hop to within 200 µs in some seconds.

**Test.** `tests/finds/wheeler/wheeler-2.py`.
