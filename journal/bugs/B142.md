# B142: a watch's line has an unknown minute where its flows changed

State: open.

A model developer noted it in [the design of former files](../former-files.md).

**Cause.** Reports read a watch by the minute, so a minute with two definitions is unknown. `apply` waits for a whole minute only if it sees the change.

**Fixed.** A watch that was removed and came back with other flows was not seen as changed. It is now compared with the last definition that it had: `AWatchWithThresholds.ComesBackWithOtherFlowsOnAWholeMinute`. That `apply` takes up to 59 s longer.

**Left.** A watch that gets its `[[sla]]` only after the change still has that minute. Holding back every edit of any watch would mend it, but would delay the watches that operators change during a fault, for a minute that is only unknown.
`test_b142_a_watch_that_got_its_threshold_after_a_change_of_flows_has_no_unknown_minute` is in `tests/known/test_open_reports.py`.

**Also fixed: a watch was `met` with a quarter of its packets lost.** Half of its flows ran in a tunnel between the sites' own addresses. `egress` calls no such packet unseen, since the path's `wan` has it under other bytes ([why](../counts-for-readers.md)), so the line had 100% coverage.
A watch's line now counts as unseen what its `wan` falls short of its `egress` by, up to the packets that `egress` did not time. Behind a NAT nothing falls short. Reports of 0.7.0 are proved by the old rule. The test is in `tests/system/test_tunnelled_watch.py`.
