# office-3: with a large network file, `apply` erased versions that rows still waited under

State: fixed.

A model tester found it, on real processes. A cut-off probe's spooled seconds were never judged, and nothing named them.

**Cause.** The charter's limits of size and number dropped the oldest versions, needed or not.

**Fix.** `apply` is refused if it would drop one that open seconds read, until their probes are back or retired. The collector that takes the order goes by the shards that it holds.

**Test.** `LargeFiles.AreRefusedBeforeAVersionGoesThatRowsWaitUnder`.
