# B128: the checker passed a false loss in a thinned flow that also had a true one

State: fixed in `scenarios` and `emulate check --secrets`. `demo`, `bench` and the simulation do not pass on their secret yet.

Found by `test_planted_rows.py`, which was then changed to use a flow with no loss.

**Cause.** The truth did not know which packets `auto` kept, so a row could claim any of its flow's losses.

**Fix.** Given the hash secret, the truth works out each lost packet's digest. A row may have only the losses that its own rate keeps.

**Cost.** One hash for each lost packet and segment.

**Test.** `test_planted_rows.py` now plants rows in a thinned flow that loses 5% too.

**Rejected.** Choosing each lost packet's bytes to give a known digest needs no secret, but would change the traffic of every seeded test.
