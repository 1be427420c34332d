# taps-5: Beside a passing mirror, a flow that a firewall always drops was delivered

State: fixed.

Found by a model tester. The fix of [lanes-2](lanes-2.md) took such a flow from the mirror, if that trailed with the same TTL. That does not prove one point.

**Fix.** No flow is taken from a mirror that passes. One that only the mirror has makes the tap `inconclusive`.

**Cost.** Overlapping feeds give unknown where they gave right counts. lanes-2's test now demands that.

**Test.** `test_flows_that_only_a_mirror_brings_beside_a_plain_port_are_unknown`.
