# guards-1: A PIM Join Attribute hides the prunes after it

State: fixed.

Found by a model tester. 400 packets were lost after a prune.

**Cause.** Attributes were read as the next address.

**Fix.** They are stepped over, after any of a message's addresses.

**Test.** The table of messages in `declared_ways_test.cpp`.
