# unplaced-owed: `recover` closed time that restarted probes had spooled

State: fixed.

A model tester saw 21 s closed twice, with probes that have no clock source, and read that the whole disaster could be.

**Cause.** `recover` takes for lost what no collector holds and the probe's status does not owe. The status counted only batches with a place on the axis. It left out those that wait for one, the pause between two runs, and all time before a run's first batch.
A probe with a source that was off for part of the disaster had the same fault.

**Fix.** The status that collectors get owes all of those. The probe's own metrics still count batches.

**Cost.** Until it is acknowledged, a pause counts in the cluster's `unacknowledged_batches`.

**Test.** `SourcelessProbe.OwesAllTimeSinceItsLastReceiptFromItsFirstStatusOn`.
