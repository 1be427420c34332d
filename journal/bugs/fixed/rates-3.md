# rates-3: under `auto`, a new NAT binding gave loss

State: fixed.

Found by a model tester. About 10 delivered packets were lost, in about 5 of 200 flows.

**Cause.** That of [rates-8](rates-8.md). A pair under the old name counted as the flow crossing, but the new name had its own rate.

**Fix.** The same. It takes a match on both sides of a packet to show its name.

**Cost.** As for rates-8.

**Test.** rates-8's, with 100 flows.
