# disks-1: A hub's acknowledged records were deleted while both ends of a path were late

State: fixed.

Found by a model tester. With both ends cut off for 100 s, or replayed 50 s after the hub, one carrier got 835 losses for 12, in final rows.

**Cause.** A lane needed a slot only if one of its ends had a batch near it. After 40 s each replica rewrote the hub's segments without the lane's slices, and a part with no slice says that the tap saw nothing.

**Fix.** `input_to_keep` is what deleting, rewriting and copying go by. It counts a batch of any site that the lane reads. A rewrite drops a slice only if its lane is final in every second that reads it, whoever has reported.

**A second effect.** Idle seconds turned final only near a batch of an end. With both ends retired, the hub's batches would then have stayed for ever. So a hub's batches now close a lane's idle seconds too.

**Cost.** A hub's input stays on disk while both ends are away, as it did while one was.

**Why the simulation missed it.** With hubs its cuts mostly lasted seconds, and hit one site at a time. And a rewrite must halve a segment, which takes a hub with much traffic of its own. The mode `waiting` has all three. Without the fix, one of the test's three seeds fails.

**Tests.** `Simulation.KeepsAHubsInputWhileBothEndsAreAway`, `Keeping.AHubsInputGoesOnceBothEndsOfAPathAreRetired`.

The script fails now and then for another reason, with no record lost: [a chance trace](../../four-late-failures.md#disks-1).
