# Beside a blind hub, the next hub's steps are turned round

State: fixed.

Found by a model tester's run of `simulate --mode routes`, seed 310000033. A leg had a false loss and too many packets, and a transit too few. Part of B34.

**Cause.** Three rules took the carrier by which a packet was last seen for the one by which it came, though a blind tap of another hub lay between. One swapped a hub's two sightings, and two took a lone coming for a going.

**Fix.** The last two allow for blind taps (`may_have_sent` and `likely_ends_at` in src/match/legs/journey.cpp), and the first does not apply beside one.

**Test.** That seed, and the mix `hub-two-in-a-row-and-a-blind-handoff`. The rules were changed together, so which of them the seed needs was not traced.
