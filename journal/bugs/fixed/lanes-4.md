# lanes-4: One DNS answer to port 37008 blinded a probe on a gateway for good

State: fixed.

Found by a model tester. Any datagram to TZSP's port passed for a mirror that is sent to the host, whose own packets then vouch for nothing.

**Fix.** It must also begin as TZSP does. Random bytes do so once in three million times.

**Test.** `BlindSpots.AnAnswerToThePortOfTzspIsNoMirror`.
