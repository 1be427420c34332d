# cases-6: A near tap that blinks hides a dead subnet's loss

State: fixed.

A model tester found it. With the near tap dark for 0.4 s in every 6, none of a dead subnet's 1,780 losses was found.

**Cause.** In `match/fate/loss/cut_off.cpp`, any blind instant of the near tap in the deep window may have hidden the subnet's answers.

**Fix.** Blindness counts only if the near tap listened for no whole second in which answers were due, if the subnet is asked under six times a second, or if an outside tunnel at the far stage has frames enough for its packets.

**Tried.** Without that last condition, the mix `a-moved-subnet-always-answered-in-a-tunnel-160000109` had false loss.

A moved subnet that answers every 5 s then had false loss (miller-6). So any answer that went round the far stage in the last 14 s keeps the doubt.

**Test.** `tests/finds/capture/near_tap_blinks_beside_a_dead_subnet.py`, also with `--blinks`.

**Left.** Beside a VPN that is half as busy as the subnet, a blinking near tap still hides the loss.
