# capture-14: The probe stays on a renamed port while that is busy

State: fixed.

A model tester found it. The port that took its name was never read.

**Cause.** The old ring had to be empty before it was replaced, but was still being filled.

**Fix.** The ring is stopped first.

**Test.** `Xdp.ARenamedPortIsLetGoEitherWayUntilItHasItsNameAgain`. Earlier tests removed the old port.

**Cost.** A port that gets its name back needs a new ring.
