# seed-61015296: A restarted probe with no clock source gave one false loss

State: fixed.

Found by the simulation. It ran for 0.3 s, just as the far probe was starting.

**Cause.** Where nothing vouches for the axis, packets that matched narrow the time in which one is due. They were of the probe's run before, which had been placed otherwise.

**Fix.** They do not where such a probe restarted within the window.

**Test.** `Loss.ARunThatWasPlacedAnewIsNotTimedByTheLastOnesPackets`.
