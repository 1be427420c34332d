# storage-3: one backlog took the room that the other needed

State: fixed, but for the pauses below.

Found by a model tester. Two sites returned 30 s apart to nearly full disks, and nothing turned final again.

**Cause.** Any late batch could use the reserve, though the first site's could finish nothing without the second's.

**Fix.** Most of that room now takes only what the oldest second reads, in the first stretch of input that waits and in the one that probes can fill.
Taking the oldest of each *lane* would be wrong: a lane that does not need the absent site would draw the whole backlog in.

**A first try** gave the last half to the start of *every* stretch, and passed this script. [core-9](core-9.md) with `--etcd` still hung under it.

**Cost.** Catching up on full disks goes in steps. If the oldest seconds wait for a dead probe, it must be retired before the last room serves later ones.

**Test.** `Keeping.ABacklogThatWaitsForAnotherLeavesRoomForThat`.

**Left.** Catching up often stands still for 20 to 40 s, at 949eaedc and at 987c8e6a alike. The cause is not traced, and `tests/known` has no test of it.
At 987c8e6a the script failed in one run of nine, on a busy machine: the oldest second had not moved for 60 s when the script ended.
Four of the nine were watched for longer. They finished 71 to 101 s after the return, with right rows.
A later try to trace it met no pause. In one run of the script the oldest second moved in every 10 s, and all was final after 72 s. The simulated cluster moved in every 5 s.
