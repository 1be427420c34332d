# B137: A thin relayed flow reads as lost beside local logging

State: fixed.

The project's own runs found it. Half of the flow is truly lost, and the far site logs to the same port at other times. In the test, all 10 packets that arrived read as lost.

**Cause.** `keeps_time` in `relayed.cpp` wants half of the port's local frames to come when a packet was due.

**Failed attempt.** With a quarter, `test_local_logging_at_other_times_hides_no_thin_flows_loss` lost one of its ten losses to chance. It was undone.

A test of chance would not do either. Local frames cover three quarters of the time, so the half of the packets that have one are fewer than chance gives.

**Fix.** The test of timing is gone: any local frame that came in time will do. See [a loss needs a control](../../a-loss-needs-a-control.md). The test that the failed attempt broke now has 2 of its 10 losses unknown.

**Test.** `test_a_thin_relayed_flow_that_loses_half_*` in `tests/system/test_devices_between.py`.
