# alerts-8: The status said that a clock stepped where only queues moved

State: fixed.

Found by a model tester.

**Cause.** Opposite moves of the two directions were blamed on a step, also for an interface's stamps, which are on the crystal. That blame replaced the true one.

**Fix.** No step is named for such a probe. The bound is as wide as before.

**Test.** `Blame.NamesNoStepOfAnInterfacesStamps`.
