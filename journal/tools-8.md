# tools-8: After a restore, rows vanished unnamed if `recover` heard only a probe that had been away

State: fixed.

A model tester found it, on real processes. The hole ended where that probe's outage began, for every path.

**Cause.** The hole ran until now only if none of a shard's probes was heard.

**Fix.** It does so if any is unheard.

**Cost.** With a dead probe, and etcd lost too, the time until `recover` is named for good, although spools fill it.

**Test.** `Recovery.AProbeThatWasAwayDoesNotBoundTheHoleOfThoseThatAreNotHeard`.
