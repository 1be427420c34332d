# hubs-1: The source stops sending on a receiver's carrier, and the other is billed

State: fixed.

Found by a model tester. Blue dropped nothing, and had 2,003 packets lost.

**Cause.** A packet that left by one carrier alone was taken for this receiver's.

**Fix.** The way is now worked out backwards from the hand-offs that remember taking the group ([the design](../../receivers-ways.md)).

**Test.** `test_a_copy_for_another_receiver_is_not_lost_when_the_receivers_own_stops`.

**Cost.** The loss is in `end_to_end` alone, since no packet entered the receiver's circuit.
