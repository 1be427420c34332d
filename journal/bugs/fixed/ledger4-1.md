# ledger4-1: a probe deleted its unplaced spool when its clock source locked before its uplink returned

State: fixed.

A model tester found it, on real processes. All that was spooled since the start turned final as `spool_lost`. A restart on a stream that ended before its first frame did the same to earlier runs' reports.

**Cause.** The spool took any placed report as proof that what it could not place now, nobody ever would. But it was given a placer only once a collector was heard, and a frameless ending counts as placed.

**Fix.** That rule is gone: a report waits until it is placed. The outbox also allows placing once the sealer gives a placed batch.

**Tests.** `SpoolTest.UnplacedReportsOutlastAPlacedOneThatComesBeforeAnyPlacer`, `ProbeTest.ARunWithNoFrameKeepsWhatEarlierOnesCouldNotPlace`.
