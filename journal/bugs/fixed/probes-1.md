# probes-1: no restart applied a changed clock

State: fixed.

Found by two model testers, also as settings-3. The status asked for a restart, and went on asking after it.

**Cause.** A start built the sealer from the oldest version in the saved directory.

**Fix.** A live capture starts from the version that is in force. No cost.

**Test.** `OrdersTest.ARestartTakesUpTheClockOfTheVersionInForce`.
