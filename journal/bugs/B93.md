# B93: a slow collector makes losses wait, and then hides them

State: no longer shows, since [scouts go first in one queue](../one-queue.md). A review still closes after 5 minutes, so a shard that is stuck for longer can hide losses.

Recorded from the project's own reading, with [the decision](../late-scouts.md).

**Shows.** One collector of three takes up to 9 s for each job, for 330 s, and no tap leaks. Then it recovers. 35 packets of the first 30 s stay unknown, with one of the three choices of collector.

**Cause.** A loss waits until every shard has been searched for a leak at its tap. After 5 minutes the review closes without that, so that one stuck shard does not stop all rows.
Closing it as sound would risk false loss, and waiting for good would stop every lossy path.

**Test.** `LateScouts.HideNoLossForGood`, for each of the three collectors.
