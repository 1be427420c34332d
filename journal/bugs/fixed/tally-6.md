# tally-6: probes that followed a withdrawn version gave final false loss

State: fixed.

A model tester found it, on real processes: 808 of 5,190 packets.

**Cause.** An `apply` erases a version that is not yet in force, but probes that are cut off still follow it. The judge trusted any version that it did not know.

**Fix.** The charter keeps the last four that were withdrawn, so the judge compares their addresses like any other's. An older version that is not known vouches for no lane.

**Failed attempt.** Doubting every unknown version, with none kept, hid real loss in `upkeep` seed 12, where the withdrawn version had only raised the loss wait.

**Tests.** `MovedSubnet.NorBetweenProbesThatFollowAVersionWhichItWithdrew`, `MovedSubnet.NorBetweenProbesWhoseVersionIsForgotten`.
