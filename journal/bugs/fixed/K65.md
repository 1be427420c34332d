# K65: a probe that was long out of reach passed for a replay

State: fixed.

Found by the simulation. A probe came back after its input had ended, and was first heard over a minute later. The 30 s pause for replays then held other probes' old seconds.

**Cause.** A replay was told by batches that were old when the run was first *heard*.

**Fix.** The status says how long the run has been going, and batches are compared with when it *began*. No cost.

**Test.** `Replay.IsNotWhatAProbeIsThatWasLongOutOfReach`.
