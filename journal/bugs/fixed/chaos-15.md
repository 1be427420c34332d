# chaos-15: What a hub drops of a group is loss on the carrier that delivered it

State: fixed.

Found by a model tester. Red dropped nothing, and had 525 packets lost.

**Cause.** As in [hubs-2](hubs-2.md).

**Fix.** A step now loses a group's packet only if all its dead ends are one carrier's or one hub's ([the design](../../receivers-ways.md)). Here the receiver's hand-off proves the way, so the loss is in the transit.

**Test.** `test_a_carrier_does_not_lose_what_a_hub_may_have_dropped`.
