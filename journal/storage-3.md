# storage-3: one backlog took the room that the other needed

State: fixed.

Found by a model tester. Two sites returned 30 s apart to nearly full disks, and nothing turned final again.

**Cause.** Any late batch could use the reserve, though the first site's could finish nothing without the second's.

**Fix.** The second half of that room takes only the start of each stretch of input that waits: what its oldest second reads, and 4 s more. Taking the oldest of each *lane* was considered, and is wrong:
a lane that needs neither site's partner would draw the whole backlog in.

**Cost.** Catching up on full disks goes in steps. If the oldest seconds wait for a dead probe, it must be retired before the last room serves later ones.

**Test.** `Keeping.ABacklogThatWaitsForAnotherLeavesRoomForThat`.
