# fresh15-1: a carrier's total was final and `met` while a tunnel's edge probe was late

State: fixed.

A model tester found it, on real processes. [record5-1](record5-1.md) had left it. One path was wholly in a tunnel, and its edge probe was paused. The total later turned `inconclusive`.

**Cause.** A total takes its state from its lines, and such a path had a line only once its unseen packets had been reported.

**Fix.** A path with no line gets one if its row of `egress` waits for its own edge probe. That line is provisional and `inconclusive`.

**Cost.** While an edge probe is late, an idle path that it used of late can have such a line too.

**Left.** A path whose traffic begins while the edges at both of its ends are late has no row of `egress` at all. Only the silence of `egress` shows it, and a report asks for that of `wan`.
No fix was tried for that. Adding it to the same silences would let a dead edge hide breaches again, as in [fresh12-1](fresh12-1.md). Keeping it apart changes what collectors send each other.

**Tests.** `SlaReport.APathWithOnlyItsLateEdgesRowKeepsTheTotalOpen`. What is left: `test_fresh15_1_a_total_awaits_a_tunnel_whose_edges_are_both_late`.
`SlaReport.AwaitsTheEdgeThatShowsWhatPassedNoHandOff` read the last line, which in one case is now the new one. It reads the same path's line as before.

**How it ended.** A total is final only if the status's `oldest_unfinished`, read before the rows, is past its period. So any dead probe keeps totals provisional until it is retired. The test is `test_a_total_awaits_a_tunnel_whose_edges_are_both_late`.
