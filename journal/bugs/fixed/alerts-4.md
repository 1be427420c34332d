# alerts-4: A distrusted source that was then lost was believed again

State: fixed.

Found by a model tester.

**Cause.** `Holdover::anchor` ended the probation by the batch's time.

**Fix.** Only a reading ends it.

**Test.** `Source.IsNotBelievedAgainForBeingLostWhileDistrusted`.
