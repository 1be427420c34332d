# ledger-7: Taps that sampled differently gave a false `unseen` share

State: fixed.

A model tester changed `one_in` while an edge probe was cut off. Final rows had `unseen` of up to 12%, though every packet passed the hand-off.

**Cause.** `unseen` takes two signs: packets go untimed in `egress`, and `wan` counts fewer. With other settings at the two taps the first always holds, and the second is chance.

**Fix.** Where far more go untimed than `wan` lacks, the shortfall must be four deviations of sampling.

**Test.** `SlaReport.TapsThatSampleDifferentlyShowNoTunnelByChance`.
