# rematch-1: Real loss read as duplicates where the way back is quicker than the way there

State: fixed.

A model tester found it in the fix of [rows-1](rows-1.md). IPv6 TCP repeats a lost packet byte for byte. With 40 ms there and 5 ms back, 964 of 1,008 losses were `duplicates`.

**Cause.** Repeats that beat the round trip are copies, and the round trip was taken as twice the way there. That assumes a symmetric path.

**Fix.** Only one trip is certain. Between one and two, repeats are copies if the packets around them in their flows pass twice too, and retransmissions if those pass once.
If their flows have no other sample, they are unknown.

**Wrong guess.** Keeping them as copies when no flow objects left 17 of 65 losses hidden, with 20,000 flows at 1 in 16.

**Tests.** `Doubling.RetransmissionsThatAQuickWayBackCallsForAreNoCopies` and `Doubling.WithNoOtherPacketOfTheirFlowsTheyAreUnknown`.
