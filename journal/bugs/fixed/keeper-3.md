# keeper-3: after machines were replaced, the runbook's steps for a lost etcd hung, or left no spare member

State: fixed.

A model tester found it, by following the runbook.

**Cause.** The runbook gave only the new member, and the collectors, the new list of members. A founding needs all members to have the same.

**Fix.** The runbook restarts the other members with the new list, and says so again for a lost etcd. A member whose list differs from etcd's says that once a minute, while it is still harmless,
and one that waits for a founding names the list as a cause.

**Rejected.** Letting members agree on a list. With three different ones nobody knows what a majority is, and their folders, the only place to remember one, have just been emptied.

**Test.** `test_a_member_says_that_its_list_is_out_of_date`. The tester's control, which takes the new steps, passes.
