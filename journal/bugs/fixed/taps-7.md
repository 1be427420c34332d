# taps-7: A tunnel on a conferencing port gave false loss for one-way flows

State: fixed.

Found by a model tester. The fix of [lanes-21](lanes-21.md) caused it: it went by the port alone.

**Fix.** A call runs both ways, and so does a tunnel whose flows are answered, which then leaves strangers. So frames on those ports count as a tunnel's unless one came the other way within 1.5 s before or 150 ms after.

**Cost.** A table of 1 MiB at a tap that sees such frames. A tap that sees one direction of a call takes it for a tunnel, as before lanes-21.

**Test.** `test_a_tunnel_on_a_conferencing_port_is_not_loss`, `BlindSpots.WhatNothingAnswersOnAConferencingPortIsATunnel`.
