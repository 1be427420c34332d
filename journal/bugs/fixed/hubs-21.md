# hubs-21: Unicast over both carriers through hubs hides an outage after 3 s

State: fixed.

Found by a model tester. 203 of 2,014 drops were lost.

**Cause.** The far tap was taken for an idle standby, so the two copies became one packet.

**Fix.** A circuit is not idle while the source sends towards it alone. Where an end of the path [shares a group with a third site](proofer-3.md), only samples of unicast count for that.

**Test.** `test_copies_through_two_hubs_each_have_their_own_loss`.
