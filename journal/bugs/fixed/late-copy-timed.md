# late-copy-timed: A late copy was timed in place of its packet

State: fixed.

A model tester's captures showed 411 ms for a true 11 ms, and 9 of 14 losses. The packets differ only in their checksums, and the WAN repeats some 400 ms later.

**Cause.** Arrivals were contested by their times before checks were asked. A contested first arrival was passed over, and its copy tied.

**Fix.** A check that only one sender has ties its first arrival. In a stream only a blind near tap can put that in doubt, and then none of its arrivals is tied.
The pairing now names each such copy's original, so the next segment counts it as a duplicate. No cost.

**Test.** `Checks.ALateCopyTakesNoOtherPacketsPlace`.
