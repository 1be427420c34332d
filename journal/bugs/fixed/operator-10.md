# operator-10: a retirement outlived the probe's return

State: fixed.

Found by a model tester. A retired probe reported while etcd was down, and its next outage was final as `retired`.

**Cause.** Only a write to etcd ended a retirement, and it was tried only while the probe was heard.

**Fix.** A hearing writes the charter's version into the ledger, which every collector saves. That ends the retirement at once, and through
restarts. Any collector then takes it out of the charter when it can. A flag in memory would have been lost in a restart during the outage.
The form with a restore is mended by the restore, which clears the list.

**Cost.** A collector that misses both the end of one retirement and the order for the next ends that one too. [tally-2](tally-2.md) mended that.

**Test.** `Closing.AReturnEndsARetirementThoughEtcdIsAwayAndCollectorsRestart`.
