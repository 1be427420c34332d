# office-8: Scattered loss on a thin sampled path was reported as outages, and availability was `breached`

State: fixed.

A model tester found it, with 20% loss of 8 packets a second at 1 in 16.

**Cause.** Three lost samples in a row proved an outage, however often the path lost one.

**Fix.** The path's own lone failed seconds give the chance of such a run, over the whole period and among its 128 neighbours. If that is over 1%, the run is suspect time in a report, and loss among incidents. A rate of 1 in 1 leaves no such doubt.

**Cost.** A true outage of a few samples on such a path is `inconclusive`.

Rows and the metric were mended later: [row-availability](row-availability.md).

**Test.** `Timeline.NorSurelyIsARunThatScatteredLossWouldGiveASampledPath`.
