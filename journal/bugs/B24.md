# B24: A fibre that misses under 25 frames reads as a burst of loss

State: a limit.

The project's own tests found it. A model's review called the 25 a threshold that sets evidence aside, since the fibre did fall silent.

**Why it stays.** A burst of loss on the carrier's access link silences the fibre in just the same way, so the silence is no sign that a packet arrived. A lower bar would make every short burst unknown on an optical tap.
No lower bar was tried.

**Test.** `SeveralInterfaces.TwoTruthsAFibreThatMissesAFewFramesReadsAsABurstOfLoss` gives the probe the same frames from both truths.
