# again-2: captures from before an `apply`, replayed through a pipe, still gave false loss

State: fixed.

A model tester found it, in the fix of [own-file](own-file.md): 379 of 4,069 packets.

**Cause.** Batches were labelled from a list of versions beside the sealer, which could differ from what the sealer did. A stream began under the newest version, and its earlier slots had no label.

**Fix.** The version travels with the sampler's settings, so a batch names the one that sampled it. The list is gone.

**Tests.** `ProbeTest.FollowsEachRevisionFromItsSecondAndPassesOverABadOne`, `ProbeTest.ReadsAnOlderFileUnderTheVersionOfItsTime`.
