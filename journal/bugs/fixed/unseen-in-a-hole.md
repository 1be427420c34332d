# unseen-in-a-hole: A replica that lacked a block said that traffic passed no hand-off

State: fixed.

A model tester's checker found it, under random faults. The answer named the shard as lacking results, and also gave one of its paths an `unseen` share of 100%.

**Cause.** A second's `egress` and `wan` can be in different blocks. Sums were left out where a block may be missing, but single seconds were still compared.

**Fix.** They are not. **Cost.** Such an answer names no tunnel in those seconds.

**Test.** `Unseen.IsNothingWhoseRowOfWanMayBeInABlockThatTheReplicaLacks`.

**Also.** Another run's matrix gave one packet in 4,900 as unseen, in a period that ended just before its site's probes were killed. Pages already pass over shares under 1%, and the matrix now does too.
So it names no tunnel that small, though its packets still widen the range of loss. A report still gives such a share. The test is `Routes.CallNoPacketUnseenInTheMatrixThatMayHavePassedTheHandOffAfterItsEnd`.

**End.** Rows of `egress` now [count their own unseen packets](../../counts-for-readers.md), so time that `wan` lacks makes none: `WanSight.TakesTheWordOfEgressWhateverWanHolds`.
