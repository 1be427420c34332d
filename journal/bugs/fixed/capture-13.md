# capture-13: One stray frame lets a dead port vouch for 30 s

State: fixed.

A model tester found it. A flooded frame on a dead mirror port gave 28 s of 100% loss.

**Cause.** Until it had a rhythm, a tap was allowed gaps of 30 s.

**Fix.** Until then, one of several interfaces is allowed the least, 4 s, and sealing waits for that.

**Test.** `SeveralInterfaces.AStrayFrameLetsADeadOneVouchForNoWholeLossWait`. Earlier dead ports had no frames at all.

**Cost.** Such an interface whose only frames are over 4 s apart is `tap_silent` until the fourth.

**Tried.** With the same rule for a whole tap, a standby with a hello each 10 s hid an outage just after its start. So a whole tap gets its 30 s only after a hello, a tunnel's frame or a measured packet (`DeadPort.VouchesAfterAFirstHelloButNotAfterAStrayFrame`).

**The rest.** A stray that is itself a measured packet looks like a thin lane's first beat, so the tap still gets its 30 s. But from level 2 on it lists that time as a [pause](capture-3.md), and a lane that keeps sending into it is `inconclusive`:
1,798 false losses became none (`test_one_measured_packet_lets_no_dead_port_vouch`). A stream that has a partner no longer vouches after any first frame.

**Also tried.** Counting no measured packet as a hello made a sparse tap silent for its first three beats, which two tests forbid.
