# hubs-3: After the last receiver leaves, `egress` loses every packet

State: fixed.

Found by a model tester. 7,572 of 7,572 were lost.

**Cause.** Leaves were not read for segments inside the source.

**Fix.** A leave excuses every segment. The emulator's checker had the same mistake, and now allows `left_group` in `egress` near a true leave.

**Test.** `test_the_last_receivers_leave_is_no_loss_inside_the_source`.

**Cost.** A second in which `egress` misses a group's packet waits for the receiver's probes.

**A check of the changed checker.** A model tester found it weaker: no `egress` loss near a leave is owed any more, though the emulator's leaves stop nothing before the WAN.
On the program, 157 of 166 real `egress` drops after a leave were `left_group` while the source kept sending, where 0.7.0 showed them all. That is open, with [proofer-8](proofer-8.md).
