# lanes-20: With packet trains, a mirror that only passed the tap was taken for its feed

State: fixed.

Found by a model tester. Half of one direction was lost, and the other's loss was hidden.

**Cause.** A run of unmirrored packets counted as 8 at most, so that the time for which a feed is down would not outweigh it. A train of 44 and its 44 copies then favoured the mirror.

**Fix.** That cap is only for packets from over about 250 ms before the mirrored one.

**Test.** `BlindSpots.AMirrorOfPacketTrainsDoesNotFeedTheTapThatItPasses`.
