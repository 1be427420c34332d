# retry-10: Loss that made a tap's only flow time out was unknown

State: fixed.

Found by a model tester. The fix of [K35](K35.md) caused it: six round trips settled the habit, and the timeout was then a suspect silence. Over a quarter of the loss was hidden.

**Fix.** The short tolerance is only for a tap that sees one direction. A connection has both.

**Test.** `test_loss_that_makes_a_taps_only_flow_time_out_is_found`.
