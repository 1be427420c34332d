# fresh12-3: two outages of 20 s became one of 620 s, on a thin path with slight loss

State: fixed.

A model tester found it, on real processes. It was a regression of [judge-5](judge-5.md)'s fix. At 1 in 256, 200 packets arrived between the outages, and none was sampled.

**Cause.** One second in 120 whose packets vanished was enough to carry an outage on. Seconds whose unsampled packets arrive are silent, so 10% loss passed for that.

**Fix.** Packets must vanish in a third of the seconds, which is the rate that a suspected outage needs. [fresh15-3](fresh15-3.md) lowered that to one in 15.

**Cost.** An outage whose senders all try less often is split at long waits between lost samples. A timeline cannot tell that from slight loss. judge-5's test had a try every 30 s, and now has one every 2 s.

**Test.** `Timeline.PacketsThatVanishOnlyNowAndThenJoinNoOutages`.
