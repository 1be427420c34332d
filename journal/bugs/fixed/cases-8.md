# cases-8: A far tap that samples, and sees only arrivals, gives false loss

State: fixed.

A model tester found it. A mirror that passed a small share of arrivals, and nothing that left, gave about 4% false loss.

**Cause.** A stranger was a sign of a leak only if its flow or host also had a match, and this tap had none on the way back.

**Fix.** `match/fate/loss/one_way.h`: a tap that lacks all of the way back vouches for no loss, unless it gets most of the way forth meanwhile.

**Test.** `tests/system/test_one_way_taps.py`, written from the tester's description. The tester's own script was held back, and has not been rerun.

**Tried.** Comparing the whole window hid an outage that stopped both directions. Now only the time in which the way back runs counts.
A tap that sees the way back only under a public NAT's address first passed for such a tap, and hid an outage at 1 in 16.

**Cost.** Beside a tap that sees only arrivals, a one-way outage is `inconclusive`.

**Other lanes.** The scout now sends a notice of it: `test_a_tap_that_sees_only_a_share_of_arrivals_gives_no_loss_on_a_lane_with_no_way_back`.
