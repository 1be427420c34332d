# record-1: with four or more collectors, `apply` erased a version that rows waited under

State: fixed.

A model tester found it, in the fix of [office-3](office-3.md). One probe was cut off through 72 applies, and 25 seconds got no row, unnamed.

**Cause.** The collector that took the order looked only at its own shards.

**Fix.** It first asks the replicas of the others what their open seconds read. A shard for which none answers within 1 s needs every version.
The same mistake was beside it: with all probes away nothing waits yet, so a refusal never came. A probe that is at work now needs all time since the newest batch.

**Cost.** One more round trip between collectors in each `apply`, where there are over three.

**Tests.** `ManyVersions.AreKeptWhileAProbeOwesInputForThem`, `LargeFilesWhileAway.AreRefusedBeforeAVersionGoesThatRowsWaitUnder`.
