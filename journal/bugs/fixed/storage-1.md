# storage-1: a longer loss wait stranded seconds whose input was deleted

State: fixed.

Found by two model testers, also as settings-2. After `loss_wait_ms` was raised to 30,000 or more, the first seconds of the new version never turned final.

**Cause.** They read a whole loss wait back, but the version began 3 s ahead, and input had been kept by the old reach.

**Fix.** A version that reads further back begins later by that much, and by 10 s more in case etcd is slow to take it. Cutting the first seconds' reach short would have made their losses unknown.

**Cost.** Such an `apply` takes up to 73 s to come into force. The command says how long.

**Test.** `LongerLossWait.FindsTheInputThatItsFirstSecondsReadBack`.
