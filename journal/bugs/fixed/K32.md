# K32: An idle stream whose writer first stalls as a packet passes gives false loss

State: fixed. No fix for a first stall of over 8 s.

Found in the project's own runs. A stream whose frames are over 3 s apart was believed after 1.1 s, so a stall of 3.1 s made a packet lost.

**Fix.** Every stream waits 6 s before it vouches for a silence, a standby too. The haste is left only for a standby that is `tap_silent`, and so vouches for nothing.

**Cost.** Beside a standby stream whose frames are over 3 s apart, a row that needs its word is final about 5 s later.

**No fix.** If frames are over 4 s apart and the first stall is over 8 s, the pipe is that of a real loss until the row is due. Never vouching would hide every loss on such a tap.

**Tests.** `Stream.AnIdleTapWaitsOutItsWritersFirstStall`, on real processes `test_an_idle_standbys_first_stall_makes_no_loss`, and for the two truths `Stream.SoDoAnIdleTapsStallAndALostPacket`.
