# falconer-1: after a restore, a carrier's total is final with nothing sent, and later final and breached

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer: a final figure changes. The omission beside it calls the time lost, though it is only spooled.
- **Promise:** P275, P5, P278. It takes a restore by the runbook while no probe is in reach, as when the new collectors have other addresses.
- **Shows:** the total for 10 spooled seconds is `final`, `no_threshold`, with 0 sent. Once the probes are back it is `final` and `breached`, with 20 of 400 lost.
- **Cause:** `ask_for_status` (src/reports/sla/report_job.cpp:70) goes by `oldest_unfinished`, which is null ([falconer-3](falconer-3.md)). Time before the reign is named `lost` while its probes have no floor, and that kind does not make a total provisional.

**Test.** `tests/finds/restores/final_total_does_not_change.py`.

**Fix.** That of [falconer-3](falconer-3.md). The total is provisional until every probe is heard or retired.
