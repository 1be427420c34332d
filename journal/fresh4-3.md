# fresh4-3: listeners of a webinar hide the loss of a subnet that is cut off

State: open.

A model tester found it. Calls on port 8801 are receive-only, and report back every 5 s. All 306 losses are unknown, where 0.5.0 found them.

**Cause.** It is a regression of [taps-7](taps-7.md)'s fix. A call counts as answered for only 1.5 s, and for the rest of the time as a tunnel.

No fix has been tried. That change stays, since the bug that it mended was false loss.

**Test.** `test_fresh4_3_a_webinar_hides_no_loss_of_a_subnet_that_is_cut_off`.
