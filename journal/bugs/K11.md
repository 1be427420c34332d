# K11: clocks that were ahead from the start closed time that was yet to come

State: fixed, but for one case that [history-7](fixed/history-7.md) leaves.

Found by the simulation. With no right clock to outvote them, collectors closed an ended or retired probe's time up to their own present.

**Fix.** A live stream's ending now stops where the stream did, on the probe's axis. A retirement closes no more than the newest batch bears out, plus the time since it came.
Batches over 10 minutes old are taken for a replay, which bears nothing out.

When all probes end at once, fast clocks close what their last seconds read sooner. With leads of 8 s and 5 minutes that cost the next runs nothing, since later seconds stay open
(`FastClock.ClosesNoTimeThatIsYetToComeAfterAllStreamsHaveEnded`).

**A limit.** Clocks that are over 10 minutes ahead make live batches look like a replay, and a lead longer than a run does so to its ending. With a lead of 20 minutes, that test's next runs got 10 of their first 16 rows.
The collectors take it for a replay, whose roll-ups would otherwise wait for up to an hour. `TwoTruths.BatchesThatLookOldAreAReplayOrTheCollectorsClocksAreFarAhead` builds both, for a retirement.

**Cost.** After a replay of files under 10 minutes old, a retired probe's later time closes at the pace of real time.

**Test.** `FastClock.ClosesNoTimeThatIsYetToComeForARetiredProbe`.

A probe that gets a new folder while the old one has a backlog also loses that backlog, and this has no fix. Leaving the old folder's time open was tried: every replaced disk then holds
its outage's rows for 6 hours, and no order can end that for a live probe. `TwoTruths.AProbesOldFolderWasDestroyedOrIsOnlyUnmountedWithItsBacklog` builds both.
