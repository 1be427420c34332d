# record-4: After a path had moved, its outages were counted on the carrier that it left

State: fixed.

A model tester found it. It came from [paper-5](paper-5.md)'s fix, which went by most of the last 150 seconds.

**Fix.** Five seconds in a row that took only the new way are a move. Seconds that took both still count one by one. No cost.

**Test.** `Pooling.AndAPathThatHasMovedLeavesNoOutageOnItsFormerWay`.
