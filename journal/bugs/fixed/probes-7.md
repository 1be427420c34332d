# probes-7: a second copy of a probe voided the first one's gaps

State: fixed.

Found by a model tester. After a second copy had run for 4 s, a gap that the first declared never counted, and rows waited.

The dead copy stayed the current run. The cause, fix and cost are those of [probes-5](probes-5.md).

**Test.** `Closing.AProbesGapsCountAgainOnceASecondCopyHasStopped`.
