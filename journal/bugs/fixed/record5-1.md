# record5-1: while an edge probe was late, a line of `wan` was final and `met`, and then changed

State: fixed.

A model tester found it, on real processes. Half of the traffic was in a tunnel, which only the edge's rows show.

**Cause.** A line took its unseen share from the rows of `egress`, but its state from those of `wan` alone.

**Fix.** It is provisional while those rows are, and not `met` while they wait for records. [fresh12-1](fresh12-1.md) mended its breaches and totals. A line with no rows is provisional while its records are awaited, too.

**Cost.** A dead edge probe keeps its site's outgoing lines from being `met` for the time since, until it returns or that time turns final without it.

**Tests.** `SlaReport.AwaitsTheEdgeThatShowsWhatPassedNoHandOff`, `SlaReport.ALineWithNoRowsIsProvisionalWhileItsRecordsAreAwaited`, `Reports.KeepTheRowsOfEgressThatMayStillChange`.
