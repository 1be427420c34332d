# tally-3: a removed probe lost its backlog if one collector could not hear it

State: fixed.

A model tester found it, on real processes. 52 rows were final as `retired`, while the probe was sending their batches to another collector.

**Cause.** Collectors told each other only whom they heard themselves. Across one broken link, a live probe seemed silent. `retire` and the wait of 6 hours rested on the same silence.

**Fix.** Each collector says whom it does not reach, and the others pass on that one's hearings. Passing them on only after a removal would come too late, since the silence has passed by then.

**Cost.** A byte in each beat, and larger digests while a link is down.

**Test.** `PartialFaults.ARemovedProbeIsWaitedForWhileOneCollectorCannotHearIt`.
