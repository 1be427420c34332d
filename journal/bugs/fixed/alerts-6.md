# alerts-6: A source that jumped behind one loose reading was not distrusted

State: fixed.

Found by a model tester. 47 of 94 rows were outside their bound.

**Cause.** A reading was held only against the one before. chronyd widens its bound for an update or two when it is thrown, and that reading agrees with both sides.

**Fix.** It is held against the kept reading whose carried error is least.

**Test.** `Source.CannotHideAJumpBehindALooseReading`.
