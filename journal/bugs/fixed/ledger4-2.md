# ledger4-2: a stream with no frame declared a gap over its own unplaced spool

State: fixed.

A model tester found it, on real processes, with a disk that stalled as the uplink returned. The rows turned final as blind before the batches came.

**Cause.** The gap was held back only for slots that were owed, and a report has no slot until it is placed.

**Fix.** It also waits while any report is unplaced.

**Test.** `ProbeTest.AStreamWithNoFrameGivesUpNoTimeThatWaitsForItsPlace`.
