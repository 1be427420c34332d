# capture-8: XDP keeps a port that the host now uses

State: fixed.

A model tester found it. A new PTP listener, or a renamed port, got no frames.

**Cause.** The review had fewer tests than the start, and stopped once the name was gone.

**Fix.** Both share the tests, but for the costly walk of the routes. A ring is stopped when its port is lost from sight.

**Test.** `Xdp.APortOnWhichAProgramBeginsToListenIsGivenBack` and `Xdp.ARenamedPortIsLetGoEitherWayUntilItHasItsNameAgain`.

**Cost.** The list of sockets is read once more each second.
