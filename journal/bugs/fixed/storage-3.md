# storage-3: one backlog took the room that the other needed

State: fixed.

Found by a model tester. Two sites returned 30 s apart to nearly full disks, and nothing turned final again.

**Cause.** Any late batch could use the reserve, though the first site's could finish nothing without the second's.

**Fix.** Most of that room now takes only what the oldest second reads, in the first stretch of input that waits and in the one that probes can fill.
Taking the oldest of each *lane* would be wrong: a lane that does not need the absent site would draw the whole backlog in.

**A first try** gave the last half to the start of *every* stretch, and passed this script. [core-9](core-9.md) with `--etcd` still hung under it.

**Cost.** Catching up on full disks goes in steps. If the oldest seconds wait for a dead probe, it must be retired before the last room serves later ones.

**Test.** `Keeping.ABacklogThatWaitsForAnotherLeavesRoomForThat`.

Catching up still stood still now and then, which was [B90](B90.md).
