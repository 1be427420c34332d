# K32: An idle stream whose writer first stalls as a packet passes gives false loss

State: open.

Found in the project's own runs. A stream whose frames are over 3 s apart was believed after 1.1 s, so a stall of 3.1 s made a packet lost.

**Mended in part.** That haste is for a standby, which every row of its stage waits for. A stream with no partner now waits 6 s like a busy one, and so also keeps the frames of such a stall
(`Stream.AnIdleTapWithNoPartnerWaitsOutItsWritersFirstStall`). Its rows trail by 6 s while it is idle. Two tests of a standby had no partner, and now have one.

**Open.** A stream with a partner is as before, and one with none still gives false loss if its frames are over 4 s apart and its first stall is over 8 s. Until the frames come, the pipe is
that of a real loss. Waiting longer would break the 10 s for every row beside a standby. Never vouching would hide every loss on such a tap.

**Test.** `test_k32_an_idle_standbys_first_stall_makes_no_loss`.
