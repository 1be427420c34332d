# taps-3: In an outage, senders' quick retries were taken for a tap's copies

State: fixed.

A model tester found it in the fix of [lanes-6](lanes-6.md). With three tries 50 ms apart and the WAN down, 2,316 of 6,934 packets were counted.

**Cause.** With no other stage to ask, any quick repeats on eight flows were a habit, though the tap had made no copies until the outage began.

**Fix.** Such a verdict reads 14 s back, and there is no habit if the packets that arrived passed once. Beyond that, repeats that keep to a timer are no habit either, and count as unknown.

**Cost.** From 14 s into such an outage, the retries are unknown rather than lost.

**The same mistake elsewhere.** Flows that send every packet twice, under 50% loss, passed for a doubling tap. The fix of [lanes-8](lanes-8.md) left 2,257 of 3,200 packets in `sent`,
and before it 7% were missing too, with wrong delays. No pattern is now learned where the same flows' pairs often arrive whole, or not at all.

**Tests.** `BusyTrailingTap.IsNotFeignedByQuickRetriesInAnOutage` and `.IsNotFeignedByPairsThatLoseHalfTheirPackets`.
