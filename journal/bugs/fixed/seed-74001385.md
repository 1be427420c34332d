# seed-74001385: a probe on a thin link sent nothing while a collector that it had left held a report

State: fixed.

The simulation found it, in 1 of 1,500 `mixed` seeds. Rows were 16 s late, and none was wrong.

**Cause.** The fix of [probes-10](../probes-10.md) made it. Reports pause for a dial, and a dial waits while a connection in use has bytes queued. With two such connections, each tick had just queued
a ping on one of them, so the dial never came and the pause never ended.

**Fix.** The dial goes by what was queued before the tick's pings. No cost.

**Fixed later,** as [B95](B95.md): the collector neither acknowledged nor refused that report for 20 s, while its shards moved in a cluster of two.

**Test.** `UplinkTest.OnAThinLinkPingsToTwoCollectorsDoNotPutOffADialForGood`.
