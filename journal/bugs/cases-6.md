# cases-6: A near tap that blinks hides a dead subnet's loss

State: open.

A model tester found it. With the near tap dark for 0.4 s in every 6, none of a dead subnet's 1,780 losses was found.

**Cause.** In `match/fate/loss/cut_off.cpp`, any blind instant of the near tap in the deep window may have hidden the subnet's answers.

**Tried.** We let blindness count only if the tap had listened for no whole second of the subnet's silence. The find and its control then held.
But a build with it had false loss in the mix `a-moved-subnet-always-answered-in-a-tunnel-160000109`, and one without had none, so we took it out.
That mix seems to be right only because its capture has just begun. It needs a sign of its own first.
