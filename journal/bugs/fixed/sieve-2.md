# sieve-2: After a restart, a port with only hellos blinds the tap

State: fixed.

A model tester found it. None of 180 losses was found.

**Cause.** The fix for [capture-10](capture-10.md) presumed every port fed after a restart if any had been.

**Fix.** That is presumed only if the whole tap was fed.

**Test.** `TwoPorts.OneWithNoLanesPacketGoesByTheWholeTapEvenAfterARestart`.
