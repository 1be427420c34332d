# desk-6: A collector that led a path for a moment kept that moment's percentiles

State: fixed.

A model tester found it. Two minutes after a spell of delay, one collector still gave a p99 of 312 ms for 12 ms.

**Cause.** Percentiles aged by the collector's own newest commit, and it made no more.

**Fix.** They age by the cluster's newest final second.

**Test.** `Routes.CountOnlyTheSettledSegmentsOfOwnCommits`.
