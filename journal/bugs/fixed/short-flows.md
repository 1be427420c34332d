# short-flows: Short one-way flows behind a source NAT gave false loss

State: fixed.

A model tester's lead: 10 of 429 such packets were lost. Local frames ran one way only from the eighth between the same two hosts, and a NAT's short flows each go to another server.

**Fix.** A client that has never had an answer also counts its frames over all servers of the port.

**Failed attempts.** Counting every frame that had no answer within 150 ms hid up to 60% of a black hole beside slow local servers. So did counting by client when it had been answered before. Collisions in the table were a wrong guess at why.

**Cost.** A table of 1 MiB, and up to three more look-ups for each local frame.

**Test.** `BlindSpots.AClientThatNothingAnswersRunsOneWayOverAllItsServers`.
