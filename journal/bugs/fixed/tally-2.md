# tally-2: a collector that had been down undid a later `retire`

State: fixed.

A model tester found it, on real processes. It was the recorded cost of [operator-10](operator-10.md).

**Cause.** Each collector dated a retirement by when it first saw it. One that missed the end of one and the start of the next took the old return for a new one.

**Fix.** The charter holds the version that began each retirement. Guessing from a skipped version was considered, and is wrong either way round.

**Cost.** The charter has format 2. Format 1 is still read.

**Test.** `PartialFaults.ACollectorThatMissedAProbesReturnUndoesNoLaterRetirement`.
