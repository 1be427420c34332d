# K3: a retired probe was not heard for 7 s after the collectors were back

State: fixed.

Found by the simulation, seed 14046356 of 57b5f5c, as a missing row.

**Cause.** The probe had been retired, and restarted. Both collectors that it dialled lost power between the handshake and their first pong. Such a connection was waited on for 8 s with nothing sent,
so no reset came, and it counted as promising, so the other two collectors were not dialled. The retirement went on closing seconds that the probe had spooled. The check, which allows 5 s, was right.

**Fix.** A connection that is open but mute no longer keeps others from being dialled, and is pinged each second. No cost.

**Test.** `OrdersTest.CollectorsThatLosePowerBeforeTheirFirstPongKeepNoOtherFromBeingDialled`.
