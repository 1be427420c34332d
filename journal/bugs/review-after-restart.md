# review-after-restart: lossy seconds waited 5 minutes after the collectors had restarted

State: fixed before it was released.

A model tester found it on real processes. After 4 of 16 restarts of `up` under two live probes, three seconds with loss stayed provisional, and the status blamed the backlog.

**Cause.** A tap's review waits for input that is still coming, and asked one shard what was usable. A collector that has missed a batch pulls it only for shards that read it, so there it never was.

**Fix.** A batch has come if any replica holds it, or if its probe's status shows it acknowledged. The first alone failed once the other collectors had deleted it. None of 16 restarts then waited.

**Test.** `Reviewer.WaitsForNoInputThatItHasOnlyForSomeShards`.
