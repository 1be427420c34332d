# fresh13-1: beside a short snap length, a stream with a fixed header read as lost

State: fixed.

A model tester found it, on real processes. All 423 samples of a delivered stream were lost, where the far probe captured 96 bytes.

**Cause.** A rule tried for [ledger-5](ledger-5.md) took the far stage's counts for proof that it sampled long packets. To that probe the stream had one hash, so it sampled none and left no stranger.

**Fix.** That rule is undone, since the loss that it found was only unknown without it.

**Test.** `Loss.OtherSettingsDoNotVouchThoughOtherFlowsOfTheSameHostsMatch`.
