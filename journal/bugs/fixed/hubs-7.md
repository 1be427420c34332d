# hubs-7: Two named circuits of one carrier are not told apart

State: fixed.

Found by a model tester. Half of all packets were on the circuit that does not lead to their receiver.

**Cause.** Copies were told apart by `carrier` alone.

**Fix.** The way is now worked out backwards from the hand-offs that remember taking the group ([the design](../../receivers-ways.md)). Circuits that cannot meet also tell copies apart.

**Test.** `test_a_random_network_has_no_wrong_row`.
