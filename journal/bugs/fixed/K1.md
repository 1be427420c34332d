# K1: Reports with no place on the axis were lost when their placing failed to save

State: fixed.

Found by the simulation: seed 14027937 of 0.5.0 lost 3.6 s.

**Cause.** `Spool::append` removed an unplaced file as soon as its reports were in memory, to make room, whether or not the write that moved them had succeeded. In that seed the sync failed, and power went.

**Fix.** The file stays until a write has succeeded. It goes sooner only if the disk lacks room for that write and nothing else can be freed, so a power loss in that instant on a full disk still costs the file, as a named gap.
Nearby, a probe whose disk refused writes kept only 240 unplaced reports in memory, where 64 MiB are promised. It now keeps those.

**Test.** `SpoolTest.UnplacedReportsStayUntilTheirPlacingIsSaved`.
