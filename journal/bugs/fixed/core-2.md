# core-2: An outage of etcd made the collectors expire young results

State: fixed.

A model tester found it, on real processes.

**Cause and fix.** Waiting input lowered the default cap. See [storage-5](storage-5.md).

**Test.** `Faults.OnASmallDiskResultsKeepToTheirShareAndWaitingInputCountsAsFree`.
