# wheeler-2: an edge's wrong clock gives a `bad_clock` incident that names only the good hand-off

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low. No regression: a variation of [delays-4](delays-4.md) that its fix does not reach.
- **Promise:** P276, and docs/incidents.md's "`probe` is the end with the poor clock, or is null if two contradict each other". One ordinary fault.
- **Shows:** north's edge is 5 ms late, at level 2. The degraded `wan` paths are an incident with `probe` north-h, whose clock is right. A second incident names both, for the hop between them only.
- **Cause:** the dispute drops both sources, so `suspects_of` (src/clock/blame.cpp) finds the hand-off at fault on `wan`. `blame_clocks` (src/reports/incidents/grouping.cpp) learns of a dispute only from a degraded path between the two, and traffic times that short hop to within 200 µs in some seconds.

**Fix.** A second records that its two ends contradict each other, even where traffic alone times it well. Incidents take such seconds as evidence of who is to blame, and not as trouble of their own. It needs level 2.

**Options not taken.** Any overlap with a degraded second of the hop would have passed the script, but a hop of 45 µs is never degraded. Marking each hop whose two sources are dropped would have named a site's two probes where another site's packets accuse both.

**Cost.** One more solve for each such hop and second, only while it is in dispute.

**Tests.** `test_an_edge_that_contradicts_its_hand_off_is_named_though_their_hop_is_timed_well`, which failed before the fix, and `tests/finds/incidents/wrong_clock_at_an_edge.py`.
