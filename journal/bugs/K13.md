# K13: a capture that is replayed after its time was closed adds nothing

State: no fix.

Found by the project's own runs. Asking for rolled-up rows closes the minutes or hours around a replay. And of a second set of captures, one that starts over 30 s after the last can come too late.
The probe warns, and [exits with 1](fixed/B5.md).

**Cause.** A file declares the time before and after it unknown, and nothing tells the cluster that another file for that time will follow.

**Tried.** With reads closing nothing, a replay's minute and hour stay provisional for 6 hours, and so would its reports (`Replay.OfFreshFilesHasItsMinuteAndHourTurnFinal` fails). Reopening such time would change final rows, and
a longer pause only moves the limit. When the reader asks, a set that is complete and one with a file to come have given the same input. Only the operator could tell them apart.

The captures themselves are not lost: `analyze` reads them, and so does a cluster that has not closed that time.

**Test.** `TwoTruths.AMinuteThatIsAskedForHasOneCaptureOrASecondToCome`.
