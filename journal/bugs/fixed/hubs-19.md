# hubs-19: A group that goes to one receiver by a hub, and to another directly, has invented legs

State: fixed.

Found by a model tester. 3,006 of 6,004 packets were in a leg that does not exist.

**Cause.** The source's copies were folded into the earliest, whatever its circuit.

**Fix.** The way is now worked out backwards from the hand-offs that remember taking the group ([the design](../../receivers-ways.md)).

**Test.** `test_a_random_network_has_no_wrong_row`.
