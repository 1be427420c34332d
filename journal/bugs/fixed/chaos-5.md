# chaos-5: legs turned final before their `wan`

State: fixed.

A model tester found it, on real processes of 0.7.0. It is B62. 12 of 218 seconds were early, by up to 0.6 s.

**Cause.** A block takes one finding for a lane and second, and took the newest.

**Fix.** It takes the oldest.

**Test.** `Tray.CommitsLegsAfterTheirWan`.
