# fresh9-3: a proxied one-way flow on a quiet sampled lane has false loss

State: open.

A model tester sent 30 packets a second through a full proxy at 1 in 16, beside only 30 others. Nothing was lost, but 24 of 319 samples read as lost, where 42 did before [fresh4-7](fresh4-7.md)'s fix.
Beside 400 other packets a second none did.

**Cause.** By the tester's reading, `may_be_local` wants a far record within a few slots, which so quiet a lane often lacks. No fix has been tried.

**Test.** `test_fresh9_3_a_proxied_flow_on_a_quiet_sampled_lane_is_not_loss`.
