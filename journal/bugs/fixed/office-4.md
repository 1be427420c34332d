# office-4: A thin sampled path's p99 variation was 0 and `met`, where the truth was 30 ms

State: fixed.

A model tester found it, with 5 packets a second at 1 in 16.

**Cause.** Variation is delay above the least sample of the second, so a lone sample has none. The report took that for the variation of all packets.

**Fix.** Under 8 samples a second, a sampled line's range reaches up to the spread of all its delays. With n or more it is widened by one part in n - 1. A steady path still meets its limit.

**Cost.** A thin sampled path whose delay drifts by more than the limit during the period is `inconclusive`. So is such a watch.

Rows were mended later: [row-variation](row-variation.md).

**Test.** `Variation.LoneSamplesDoNotShowThatItIsLow`.
