# history-4: time with both sites' probes off passed for no traffic

State: fixed.

Found by a model tester. Both probes were stopped for 40 s of 100, and the report said `met` at 96.7% coverage.

Cause: a second was judged only near a batch, and a blind row needed traffic at some stage. The rest were closed with no row.

Fix: a probe has a term, from its first report until its input ends (`cluster/judging/term.h`). Its gaps in that term get blind rows on every path, and the
agenda judges such seconds where it used to close them. Those that are never closed, as whole hours with no probe, are named in the answer's `silences`,
which the report counts against that line's coverage. An idle path gets no line for a short restart.

Rejected: rows only for paths that were in use, since that needs memory which no saved input has. Leaving the seconds open for good, since sums over them would never be final.

Cost: blind rows on idle paths, for as long as a probe is off or retired. The simulation's reference first took the term from acknowledged batches alone, and
failed seeds 276, 572 and 869. It now knows a run's opening gap and its ending.

Left: time after a capture file's end has rows only where some probe saw traffic.

Test: `Silences.TimeInWhichBothSitesProbesWereOffGetsBlindRows`, `Silences.WholeHoursWithNoProbeAreNamed`, `SlaReport.TimeWithNoProbeCountsAgainstItsOwnPathsCoverage`.
