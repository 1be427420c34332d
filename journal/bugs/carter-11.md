# carter-11: a final line of a report gains its `other_carriers` later

State: fixed as far as it could be traced.

A model tester's check of the clients' record, `tests/finds/carter/record.py --seed 627268 --round three`, found it in one run on a busy machine.

- **Severity:** low. Only that field changed.
- **Promise:** P5. The run had many faults at once, among them two wipes of the line's probe and one of a collector.
- **Shows:** a final line from a hub's hand-off had no `other_carriers`, and later answers gave it two.
- **Cause:** not traced. A line with no delivered packet takes its carriers from rows outside its period (`crossings`, src/reports/sla/report_job.cpp), and those may have been out of reach.

**Test.** `test_carter_11_*` in `tests/known/test_records.py`. It shows by chance, takes minutes, and runs only with `REHEARSE=1`. It has not been run as a test.

**How it ended.** Reading the code showed three ways in which a dead line was final though the rows behind its carriers were lacking: only the far site's other carriers counted, so a leg into a hub had none; awaited seconds were not out of reach; and nor were pending packets. `ReportFinality.ADeadLegIsNotFinalWhileTheRowsThatNameItsCarriersAreLacking` builds the first two. The original run was not repeated, so it is not shown that one of these was its cause.
