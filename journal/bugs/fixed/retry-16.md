# retry-16: Stray stamps in a live stream were timed

State: fixed.

Found by a model tester. The fix of [field-6](field-6.md) was for files alone. 17 of 34 rows were a second outside their bound.

**Fix.** Streams use the same `StrayFinder`.

**Test.** `Stream.StrayStampsAreNotTimed`.
