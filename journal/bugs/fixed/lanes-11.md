# lanes-11: Heartbeats on routes of unequal length were taken for a routing loop, and lost

State: fixed.

A model tester found it in the fix of [wires-11](wires-11.md): 440 of 1,440 lost on a healthy path.

**Cause.** Falling hop limits on a steady beat made a loop at any stage, whatever had been sent. Routes taken in turn give the very limits of a loop whose packet the probe keeps forgetting.

**Fix.** Packets are conserved: records are no laps if the first stage sent over half as many with no fall. That stage is read only when a loop is about to be named.

**Test.** `Laps.HeartbeatsThatTakeRoutesOfUnequalLengthInTurnAreNoLoop`.
