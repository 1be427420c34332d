# taps-1: Behind a source NAT, streams that are seldom answered were lost

State: fixed.

Found by a model tester. The fixes of [lanes-3](lanes-3.md) and [lanes-10](lanes-10.md) left a gap: one answer made a pair two-way for good, and too few answers stopped local frames from counting.

**Fix.** A pair runs one way from 8 frames after its last answer. And missing answers prove nothing while the way back loses over half of its packets.

**Test.** `test_a_stream_behind_a_source_nat_that_is_answered_once_is_not_lost`.
