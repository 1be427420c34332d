# office-13: One packet on another carrier made a watch's line forget its path's blind time

State: fixed.

A model tester found it: `met` at 100% coverage, for a true 50%.

**Cause.** The path was looked up under the watch's own list of crossed carriers.

**Fix.** A watch takes the time of all the lines that leave on its carrier. No cost.

**Test.** `SlaReport.AWatchTakesItsPathsBlindTimeThoughOtherPacketsCrossedAnotherCarrier`.
