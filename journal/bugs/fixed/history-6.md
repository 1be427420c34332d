# history-6: Metrics counted packets twice when a collector briefly lost etcd

State: fixed.

A model tester found it, on real processes. After cuts of 3 s, 33 of 112 series exceeded the final rows.

**Cause.** After a swap had timed out, the proposer took a head with its block's hash for its own win. The replica that stepped in had built
the very same block. It also remembered only one such proposal a shard, so counts could fall short.

**Fix.** A swap of a head also writes that head to a key of the proposer's own. Once the head has reached an uncertain proposal's height,
the proposer reads its keys. It makes no further swap in that shard until it has.

**Cost.** One more write in each swap, and 48 small keys a collector.

**Test.** `Faults.ABlockIsCountedByOneCollectorHoweverSwapsTimeOut`.
