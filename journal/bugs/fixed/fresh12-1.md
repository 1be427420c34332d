# fresh12-1: a dead edge probe turned a breach `inconclusive`, and a final total then changed

State: fixed.

A model tester found it, on real processes. It was a regression of [record5-1](record5-1.md)'s fix.

**Cause.** An awaited edge probe capped a line's worst outcome as well as its best. And a total took its outcome from its lines, but its state from the rows of `wan`.

**Fix.** It only keeps a line from being `met`. A total is provisional while any of its lines is.

**Cost.** Such a provisional breach can still turn `inconclusive`, if the edge then shows a tunnel that dilutes it.

**Test.** `SlaReport.AnAwaitedEdgeHidesNoBreachAndKeepsTheTotalProvisional`.
