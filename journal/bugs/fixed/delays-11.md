# delays-11: A group's direct leg has no delay, if a hub also receives the group

State: fixed.

Found by a model tester. 0 of 2,998 delivered samples were timed.

**Cause.** As in [hubs-19](hubs-19.md), most likely. It was not traced.

**Fix.** The way is now worked out backwards from the hand-offs that remember taking the group ([the design](../../receivers-ways.md)).

**Test.** Only the find's own script checks the delay.
