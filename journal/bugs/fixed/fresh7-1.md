# fresh7-1: probes that had met a disk of a former cluster, or were cut off, gave false loss in a cluster founded anew

State: fixed.

A model tester found it, on real processes, with fresh7-2. A subnet that was moved later was final false loss.

**Cause.** The new cluster used the former one's version numbers again, and took higher ones for right.

**Fix.** That of [steward-6](steward-6.md): its next version lies past all of them.

**Left.** If no probe with a later version is heard, an `apply` still counts on from 1. That is the rest of [steward-2](steward-2.md).

**Test.** `Restore.AClusterThatWasFoundedAnewNumbersItsFilesPastThoseThatProbesFollow`.

**Since [reigns](../../reigns.md).** Numbers may be used again without harm, since batches are judged by their digests.
See `MovedSubnet.NorBetweenProbesWhoseOutdatedFileHasTheNewOnesNumber`, `Restore.AClusterThatWasFoundedAnewTakesNoFileForItsOwnByItsNumber`.
