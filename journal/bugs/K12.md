# K12: A stream's frames arrive and are thrown away

State: no fix.

Recorded from the project's own runs and reading, up to 0.5.0. A stream's frames arrive and are thrown away: all but the last 6 s of its writer's first stall over 6 s, and most of a start that is over 5 s late beside a running partner.

**Why not.** For as long as a stall lasts, the pipe is that of a dead mirror, and a late start that of an idle standby. Their rows must be final within 10 s, and final rows never change.
The frames were never acknowledged, and the time is unknown with a reason. An idle stream now also gets the 6 s ([K32](fixed/K32.md)).

**Tests.** `Stream.AStalledWriterAndADeadMirrorGiveTheSameInputAndReports`, `Stream.SoDoALateWriterAndAnIdleStandby`.
