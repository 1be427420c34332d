# K81: 10 s, streams

State: no fix.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, streams: rows wait a minute for a tap with no first frame, up to a minute for an hour after a writer's stall, and up to 70 s for a pcapng writer's statistics.

**Why not.** It is the other side of [K12](K12.md). For as long as a lone tap's writer holds its frames back, the pipe is that of a dead mirror, at the start as after an earlier stall.
Whatever the probe does within 10 s it does for both: it closes the time and throws the late writer's frames away, or it waits and makes the dead mirror's rows late.
Likewise a writer that has dropped frames before is, until its next statistics, the same whether it has dropped more or not, and sealing sooner would turn its drops into loss.

In these three cases a late writer is the likelier truth, so results are delayed, not guessed. Only rows that read that tap wait.

**Tests.** `Stream.SoDoALoneTapsLateWriterAndItsDeadMirrorAtTheStartOrAfterAStall` builds both truths of the first two. `test_k81_a_tap_with_no_first_frame_holds_no_row_for_10_s` shows the wait.
