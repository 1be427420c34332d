# hubs-20: A group sent over both carriers through hubs shows none of one carrier's loss

State: fixed.

Found by a model tester. Red dropped 2,424 packets, and was `met`.

**Cause.** A receiver's hand-off counted only if the source's own circuit led to it.

**Fix.** The way is now worked out backwards from the hand-offs that remember taking the group ([the design](../../receivers-ways.md)).

**Test.** `test_copies_through_two_hubs_each_have_their_own_loss`.

**Cost.** After 210 s with no arrival or join, a hand-off is no longer owed the group while another has it.
