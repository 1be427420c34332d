# rematch-4: A flow that sends every packet twice, and loses one of each two, shows duplicates

State: no fix.

A model tester found it in the fix of [rows-1](fixed/rows-1.md). 0.5.0 called one of each two unknown.

Every packet of the flow passes the first tap twice, sooner than any sender retransmits, and arrives once. A mirror of both sides of a queue gives the very same captures, and is the common case.
Calling them unknown would count each packet of such a mirror twice in `sent`, which is rows-1 again.

`Copies.AFewPacketsThatAreLostAndSentAgainAtOnceAreNoCopies` had this input at 0.5.0. It now has other packets in the flow, which tell the two apart.

**Tests.** `SecondTruth.RunsThatAllLoseTheirSecondPacketLookLikeATapThatDoubles` builds both truths. `Copies.ButAFlowWhoseEveryPacketLeavesTwiceAndArrivesOnceHasThem` keeps the old input.
