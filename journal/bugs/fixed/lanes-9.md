# lanes-9: At a trailing tap, a retransmission was timed from the lost original

State: fixed.

A model tester found it: 18 ms within 22 µs, on a path of 5 ms.

**Cause.** The tap repeated one direction only, so it had no habit, and each flow's pattern sorted its frames. That gave a later twin the stamp of its first frame that was left over, which may be after its arrival. The arrival then went to the earlier twin.
The tester had suspected `gather_trailing_copies`, which does this right.

**Fix.** The later twin may have left with any frame since its sibling's first. A habit is also learned from one direction.

**Test.** `BusyTrailingTap.TimesNoRetransmissionFromTheLostPacket`.
