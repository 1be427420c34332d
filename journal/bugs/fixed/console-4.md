# console-4: untrue reasons

State: fixed.

A model tester found it. A probe "was blind" where it only had identical packets, and so was a tap that was late, or that a tunnel passed by.

**Cause.** Any reason at the entry probe counted as blindness, in two places. And "the tap was blind" was the text for every figure with no samples.

**Fix.** One function tells blindness as the collector does. A figure with no samples says whether its records are late, its packets pass no hand-off, or its tap was blind.
The words about a late hand-off's "tunnel" went with [history-3](history-3.md).

**Tests.** `test_identical_packets_do_not_make_a_probe_blind` and `test_a_cell_with_no_samples_gives_its_own_reason`. Both edit a real cluster's answers in the browser.
