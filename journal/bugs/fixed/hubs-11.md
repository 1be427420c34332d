# hubs-11: A hub copies a group onto two carriers, and one's outage is split between them

State: fixed.

Found by a model tester. 857 of Red's 1,995 drops were on Blue.

**Cause.** With no arrival in the window, the hub's earliest copy was followed.

**Fix.** The way is now worked out backwards from the hand-offs that remember taking the group ([the design](../../receivers-ways.md)).

**Test.** `test_a_random_network_has_no_wrong_row`.
