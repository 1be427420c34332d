# guards-4: Other groups' leaves hide a joined group's outage

State: fixed.

Found by a model tester. 600 dropped packets were `left_group`.

**Cause.** The entry for the leaves that did not fit was applied to every group.

**Fix.** A group's own entry outranks it. Where so many groups take turns that one has none in a whole window, the old answer remains.

**Test.** `test_many_other_groups_leaves_hide_no_outage`.
