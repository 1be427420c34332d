# hubs-3: After the last receiver leaves, `egress` loses every packet

State: fixed.

Found by a model tester. 7,572 of 7,572 were lost.

**Cause.** Leaves were not read for segments inside the source.

**Fix.** A leave excuses every segment.

**Test.** `test_the_last_receivers_leave_is_no_loss_inside_the_source`.

**Cost.** A second in which `egress` misses a group's packet waits for the receiver's probes.

**A check of the changed checker.** A model tester found it weaker: no `egress` loss near a leave is owed any more, though the emulator's leaves stop nothing before the WAN.
On the program, 157 of 166 real `egress` drops after a leave were `left_group` while the source kept sending, where 0.7.0 showed them all. The checker is now as it was before.
A leave no longer excuses `egress` if the source's hand-offs saw the group before and after (`test_after_a_leave_a_source_that_goes_on_sending_has_its_own_loss`).
A total outage there after a leave is still `left_group`, since its captures are those of a router that was told to stop.
