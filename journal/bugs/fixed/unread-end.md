# unread-end: a passing read fault at a probe's start could cost its newest spool file

State: fixed.

[probes-11](probes-11.md) left the first case, and a model engineer found the other two by reading. All need a newest file that fails to read at the start, and cost its batches, up to a minute of them.

| Case | Cause | Fix |
|---|---|---|
| The run ends with no frame | Its last gap began where the last readable ledger ended | That gap waits until the file is read or given up |
| It goes on with no frame | So did the gaps that it announces | The same. Each write looks at the file again. |
| The disk also refuses writes | The file's slots did not count as saved, so it was removed to make room | They count |

**Cost.** Such a run holds its rows, and its exit, for as long as any unreadable file is tried: a minute, or ten.

**Tests.** `ProbeTest.ARunWithNoFrameDeclaresNothingOverANewestFileThatFailsToRead`, `NorDoesItWaitForThatFileForGood`, `SpoolTest.WritesThatFailDoNotTakeTheRoomOfAnUnreadNewestFile`.
