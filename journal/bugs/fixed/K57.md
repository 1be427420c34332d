# K57: with over three collectors, the status could call a replay finished too early

State: fixed.

The project's own reading found it.

**Cause.** What is unfinished in the shards that a collector does not hold came from its peers' digests, which could be older than an acknowledgement.

**Fix.** It asks those shards' replicas for their oldest open second, and waits for them as long as for the echo. After 50 ms the digests still stand in.

**Cost.** With over three collectors, a status takes a second round trip and a look at each peer's lanes.

**Test.** `Replay.IsUnfinishedInEveryStatusOnceItIsAcknowledged`.
