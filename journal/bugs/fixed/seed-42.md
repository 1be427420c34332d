# seed-42: Reports took 1.00% of a link just after a cut

State: fixed.

Seed 42 of the simulation's `skewed` mode found it, in the unit test, once statuses had grown by a milestone.

**Cause.** A small batch may leave fast after the link has rested. The rest was counted from the last chunk that was handed to the socket, though what a cut had held up there had only just left.

**Fix.** The end of a hold-up counts as a chunk.

**Test.** `Simulation.KeepsEveryPromiseWhileCollectorsClocksAreWrong`.
