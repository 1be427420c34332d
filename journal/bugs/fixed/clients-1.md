# clients-1: A gap in one of two mirror sessions read as loss

State: fixed.

Found by a model tester. One ERSPAN session was dropped for 8 s, and 1,180 packets were lost in final rows.

**Cause.** A gap shows only with the session's next frame. The other session kept the tap from seeming silent, so the batches had been sealed as healthy.

**Fix.** A numbered session that has carried a lane's packets blinds the tap once it has been silent for half the loss wait beside another. Judging it by its habit, as a tap is, would not catch one dropped frame of a slow session.

**Cost.** Each session needs a frame a second, as a standby tap needs some. An outage that silences a one-way session is unknown, not lost.

**Test.** `BlindSpots.ASessionThatFallsSilentBesideAnotherBlindsTheTap`.
