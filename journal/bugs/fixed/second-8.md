# second-8: `verify` called a sound chain broken if the export ended before the `recover`

State: fixed.

A model tester found it, on real processes.

**Cause.** A hole below the head is recorded in a later block, and the evidence ended with the period.

**Fix.** Evidence that spans a hole runs on to the first block that lists it. Taking the source's word for the hole would have let it hide any block.

**Cost.** Such evidence has a header for each block until that `recover`.

**Test.** `WrittenOff.EvidenceAcrossItRunsOnToTheBlockThatSaysSo`.
