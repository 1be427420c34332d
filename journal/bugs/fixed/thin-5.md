# thin-5: A local TCP upload hid a blocked port's loss, as `packets_rewritten`

State: fixed.

Found by a model tester. The fix of [taps-1](taps-1.md) caused it: any 8 segments with no acknowledgement passed for one-way traffic behind a balancer.

**Fix.** TCP is answered at least once in 64 segments. So local frames stop counting for a TCP port once that many are missing with no strange answer, or four times as many if sampling may pass over the answers.
With fewer, they count only if they are about as many as are missing. UDP and TCP are counted apart. Frames that are tied by the port alone no longer name a NAT.

**Why not in the probe.** It sees the same frames from a NAT whose server seldom acknowledges.

**Test.** `test_a_local_upload_with_few_acknowledgements_hides_no_blocked_port`.
