# lost-ping: a lost echo reply was unknown

State: fixed.

A model tester's captures showed it. Nothing else went to the host's subnet, so the ping might have been for a router before the tap.

**Cause.** Only arrivals showed that a subnet is behind a tap, though the host's own request had just left past it.

**Fix.** Packets from the subnet show it too. It costs nothing.

**Test.** `CutOff.PingsToASubnetWhosePacketsLeavePastTheTapAreLost`.
