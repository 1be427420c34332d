# B49: a clock with no source steps and comes back, and a delay or variation escapes its bound

State: open for 9 of 200,000 pairs. The other escapes have no fix.

`solver_bench --benchmark_filter=escapes` found it. 0.7.0 had 105 delays and 288 variations outside their bounds, and had sorted only the delays, by eye.

**Sorting.** The lab now looks for a second truth of each escape. It holds the faulty clock steady at what it read at some moment, and moves the packets' delays instead. If none is then negative, and both bounds hold, the same stamps come of a sound clock.
All but 12 pairs had one.

| Variations outside, by the clock's move | Pairs |
|---|---|
| Under 0.5 ms | 107 |
| Under four times the WAN's mean wait | 115 |
| Larger, and all were steps that came back within 160 ms | 66 |

**Fix.** A contradiction widened the delay's bound and not the variation's. That was 3 of the 12.

**Left.** In 6 pairs, one or two packets are over 2 ms early, and are probably dropped as wrong pairs. A twin of a missed packet looks like that, and believing it would degrade good clocks. In 3 the move is under 0.41 ms, and another drift may explain it. The search tries neither truth, and we did not trace them.

**The promise.** docs/clocks.md keeps its wider assumptions, since `SecondTruths.*` builds two truths for each.

**Tests.** `Excursions.AContradictionWidensTheVariationsBoundToo`, `SecondTruths.ExplainEachEscapeOfTheseRandomLanes`, and the failing `DISABLED_AStepAndBackThatOnePacketProvesWidensTheBounds`.
