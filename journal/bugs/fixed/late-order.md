# late-order: a probe whose sealing trails its frames took up a new network file late

State: fixed.

A model tester suspected it by reading, and a test showed it with sealing 1.5 and 3 s behind, as behind a pcapng writer's statistics. The probe's first batches after the change kept the old settings, which its peers had left.

**Cause.** An order went to the sealer 2 s before the newest sealed batch reached its time. But frames are sampled as they come.

**Fix.** A live probe also hands it on when the machine's clock is that near. The sealer holds it until its time, so a clock that is ahead only shows the version early in the status, and changes the pace early.

**Test.** `ProbeTest.FollowsARevisionFromItsSecondThoughSealingTrailsTheFrames`.
