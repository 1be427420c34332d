# K2: a lone collector kept waiting for a batch that it had acknowledged

State: fixed.

Found by the simulation: seeds 14047328 and 32001498 of 57b5f5c.

**Trace.** That commit was built with a log of each segment at each start. Both seeds show the same steps, here with the times of the first:

1. The collector is killed at 3.1 s, between writing the batch of 2.75 s and its sync.
2. At 4.4 s a start syncs the segment, and the sync fails. The start then fails too, so nothing remembers it.
3. At 4.9 s the next start syncs without error, and lists the batch.
4. The probe sends it again, and it is acknowledged without a write.
5. After the power loss at 6.6 s the segment has 46 parts of 47.

So acknowledged input was really gone, and the check was right. This is [K10](K10.md), which has the fix, its cost and the test. The seeds do not replay on later commits.
