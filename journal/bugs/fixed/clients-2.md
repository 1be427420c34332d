# clients-2: A mirror's own dropped fragments read as loss

State: fixed.

Found by a model tester. All 1,588 packets were lost, though the far probe had hashed each.

**Cause and fix.** As in [filtered-mirror](filtered-mirror.md). ERSPAN's and TZSP's fragments are never a packet's own, whatever their addresses.

**Test.** `BlindSpots.TheFragmentsOfErspanAreNotItsPackets`.
