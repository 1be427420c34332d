# carter-11: a final line of a report gains its `other_carriers` later

State: fixed as far as it could be traced.

A model tester's check of the clients' record, `tests/rig/record_under_faults.py --seed 627268 --round three`, found it in one run on a busy machine.

- **Severity:** low. Only that field changed.
- **Promise:** P5. The run had many faults at once, among them two wipes of the line's probe and one of a collector.
- **Shows:** a final line from a hub's hand-off had no `other_carriers`, and later answers gave it two.
- **Cause:** not traced. A line with no delivered packet takes its carriers from rows outside its period (`crossings`, src/reports/sla/report_job.cpp), and those may have been out of reach.

**How it ended.** Reading the code showed three ways in which a dead line was final though the rows behind its carriers were lacking: only the far site's other carriers counted, so a leg into a hub had none; awaited seconds were not out of reach; and nor were pending packets. `ReportFinality.ADeadLegIsNotFinalWhileTheRowsThatNameItsCarriersAreLacking` builds the first two. The original run was not repeated, so it is not shown that one of these was its cause.

**A fourth cause.** If the time around had one delivered packet, the path was taken as known before the answer was checked for lacking rows. So a part of its carriers passed for all. That is mended, and the same unit test now builds all four.
`ClusterReaders.ATotalThat*` compares final lines across six simulated collectors under faults, though on a network with no hub. These replace the test that needed an idle machine and showed the bug only by chance. `record.py --seed 627268 --round three` is still there, and was not run again.
