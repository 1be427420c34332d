# hubs-23: With two hubs, an outage is billed to the other hub's carrier

State: fixed.

Found by a model tester. Amber dropped nothing, and had 1,724 packets lost.

**Cause.** With no arrival in the window, the other hub's copy was followed.

**Fix.** The way is now worked out backwards from the hand-offs that remember taking the group ([the design](../../receivers-ways.md)).

**Test.** `test_a_random_network_has_no_wrong_row`.
