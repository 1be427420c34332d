# B75: a receiver that never joined, beside a standing VPN, has `inconclusive` for loss

State: no fix.

A model found it with the emulator, whose checker knows that the VPN did not hold the group.

**Why.** No tap saw the group or a join, and the VPN has more frames than the group. Had it carried both, the captures would be the same: `test_two_truths_a_group_that_no_tap_saw_joined_*` in `test_group_truths.py`. The test before it is that of B23, a receiver that never joined.
