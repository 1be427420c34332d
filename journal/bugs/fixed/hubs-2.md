# hubs-2: A hub that stops forwarding a group is billed to the carrier before it

State: fixed.

Found by a model tester. Red dropped nothing, and had 1,701 packets lost.

**Cause.** With no crossing packet in the window, the hub's sighting was taken for its own copy.

**Fix.** A step now loses a group's packet only if all its dead ends are one carrier's or one hub's ([the design](../../receivers-ways.md)).

**Test.** `test_a_carrier_does_not_lose_what_a_hub_may_have_dropped`.

**Cost.** Only 295 of 1,996 drops are in the transit. The rest are `inconclusive`, since an outage of a direct leg looks the same.
