# B49: a clock with no source steps and comes back, and a delay or variation escapes its bound

State: the kept seeds are fixed. The other escapes have a second truth, and no fix.

`solver_bench --benchmark_filter=escapes` found it. 0.7.0 had 105 delays and 288 variations outside their bounds, and had sorted only the delays, by eye.

**Sorting.** The lab now looks for a second truth of each escape. It holds the faulty clock steady at what it read at some moment, and moves the packets' delays instead. If none is then negative, and both bounds hold, the same stamps come of a sound clock.
All but 12 pairs had one.

| Variations outside, by the clock's move | Pairs |
|---|---|
| Under 0.5 ms | 107 |
| Under four times the WAN's mean wait | 115 |
| Larger, and all were steps that came back within 160 ms | 66 |

**Fix.** A contradiction widened the delay's bound and not the variation's. That was 3 of the 12.

**Second fix.** Packets that make a round trip negative widen the bound: [the largest movement](../largest-movement.md).

**The last two of 10,000,** seeds 2002169 and 2006744. Each is a step and back around one packet of a thin WAN, at a site with no source. The search for a second truth had held that site's offset at a value that its clock once had.
But with no source any offset gives the same stamps. Under one that is 1.5 or 13.6 ms different, the clock is steady and that packet took a shorter route, and both bounds are right. The search now tries the least such shift.

**The promise.** docs/clocks.md keeps its wider assumptions, since `SecondTruths.*` builds two truths for each.

**Tests.** `Excursions.AContradictionWidensTheVariationsBoundToo`, `SecondTruths.ExplainEachEscapeOfTheseRandomLanes`, and `Excursions.AStepAndBackThatOnePacketProvesWidensTheBounds`.
