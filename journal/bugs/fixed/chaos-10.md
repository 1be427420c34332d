# chaos-10: A collector that has just started shows a dead etcd member as well

State: fixed.

A model tester found it, and read the cause in the code.

- **Other promise, brief. Two faults.** P237.
- **Got:** with one member frozen, a restarted collector gave no fault and a member to spare for 3.3 s. In a load run it did so with two of three dead. A rolling restart reads the status just then. **Repeats:** 2 of 2.
- **Cause (read):** `fault_of` (src/etcd/member_watch.cpp:91) gives its patience to a member that has never answered.
- **Rule:** a member that has not been heard is not known to be sound.

**Fix.** Only a member that has answered gets the patience.

**Test.** `test_a_collector_that_has_just_started_takes_no_dead_member_for_sound`, and the script chaos-10.
