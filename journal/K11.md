# K11: clocks that were ahead from the start closed time that was yet to come

State: fixed, but for one case that [history-7](history-7.md) leaves.

Found by the simulation. With no right clock to outvote them, collectors closed an ended or retired probe's time up to their own present.

**Fix.** A live stream's ending now stops where the stream did, on the probe's axis. A retirement closes no more than the newest batch bears out, plus the time since it came.
Batches over 10 minutes old are taken for a replay, which bears nothing out.

**Left.** When all probes end at once, what their last seconds read is closed as the collectors' clocks pass it, so fast clocks close it sooner. Clocks over 10 minutes ahead are still believed about a retirement.

**Cost.** After a replay of files under 10 minutes old, a retired probe's later time closes at the pace of real time.

**Test.** `FastClock.ClosesNoTimeThatIsYetToComeForARetiredProbe`.

A probe that gets a new folder while the old one has a backlog also loses that backlog, and this has no fix. Leaving the old folder's time open was tried: every replaced disk then holds
its outage's rows for 6 hours, and no order can end that for a live probe. `TwoTruths.AProbesOldFolderWasDestroyedOrIsOnlyUnmountedWithItsBacklog` builds both.
