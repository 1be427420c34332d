# one-to-one-nat: a 1:1 NAT between edge and hand-off read as loss

State: fixed.

A model tester's captures showed it: 21 packets lost in `egress`, where none was.

**Cause.** Answers to the NAT's outer subnet go missing, so that subnet passed for one that had moved, and its strangers were set aside.

**Fix.** A stranger is kept if it shares its server with a missing flow that never matches. This replaces the exception for edited TCP, and costs nothing.

**Test.** `Nat.ThatIsOneToOneIsNotTakenForASubnetThatHasMoved`.
