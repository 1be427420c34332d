# B85: A lone loss that 0.6.0 spooled is unknown

State: open.

The project's upgrade test found it ([upgrade from 0.6](../upgrade-from-0.6.md)): 7 of 3,910 losses.

**Cause.** A batch of 0.6.0 has no traces, and its hash covers the addresses. So a packet of a flow with no delivered sample may have crossed a NAT and gone unsampled.

**Not built.** At 1 in 1 it would have left a stranger, so the loss could be found there. The upgrade test samples, and would gain nothing.

**Test.** `test_b85_*` in `tests/known/test_left_at_taps.py`.
