# capture-13: One stray frame lets a dead port vouch for 30 s

State: fixed.

A model tester found it. A flooded frame on a dead mirror port gave 28 s of 100% loss.

**Cause.** Until it had a rhythm, a tap was allowed gaps of 30 s.

**Fix.** Until then, one of several interfaces is allowed the least, 4 s, and sealing waits for that.

**Test.** `SeveralInterfaces.AStrayFrameLetsADeadOneVouchForNoWholeLossWait`. Earlier dead ports had no frames at all.

**Cost.** Such an interface whose only frames are over 4 s apart is `tap_silent` until the fourth.

**Tried.** With the same rule for a whole tap, a standby with a hello each 10 s hid an outage just after its start. So a whole tap gets its 30 s only after a hello, a tunnel's frame or a measured packet (`DeadPort.VouchesAfterAFirstHelloButNotAfterAStrayFrame`).

**Left.** A stray that is itself a measured packet looks like the first beat of a thin lane. A stream that has a partner keeps its 30 s after any first frame, as an idle standby in `test_live_clocks.py` needs.
