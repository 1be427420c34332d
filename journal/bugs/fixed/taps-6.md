# taps-6: A brief mirror of a few flows that passed the tap hid all later loss

State: fixed.

Found by a model tester. The fix of [lanes-5](lanes-5.md) held any silent session against the tap.

**Fix.** Beside a plain port, a session counts only if it brought about a ninth of the lanes' packets. A smaller feed that stops reads as loss again.

**Mended later.** A lasting mirror of the WAN port has the router's own flows, which never pass the tap, and they kept it `inconclusive`. Now only their own packets are, as in [lanes-2](lanes-2.md)
(`test_a_routers_own_flow_in_a_passing_mirror_hides_no_loss`).

**Test.** `BlindSpots.ASessionThatBroughtNextToNothingMayEnd`.
