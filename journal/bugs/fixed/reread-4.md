# reread-4: the last minute of a replay of fresh files stayed provisional

State: fixed.

A model tester found it, on real processes. The fix for [history-7](history-7.md) caused it.

**Cause.** An ending closed only the time until it was declared. A file that is replayed within its own minute or hour left the rest of that open, and so its roll-ups.

**Fix.** Once all input has ended, a replay's ending reaches to the end of its last hour. Those seconds are idle, so they still turn final only when a reader asks for a roll-up.

**Cost.** If every probe then goes live out of reach, a reader of roll-ups closes time that they have spooled, as in [K13](../K13.md).

**Tests.** `Replay.OfFreshFilesHasItsMinuteAndHourTurnFinal`. `Replay.OfFreshFilesLeavesLaterTimeToProbesThatGoLiveOutOfReach` guards the other side.
