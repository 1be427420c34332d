# B140: the bound on false matches does not cover segments with next to no core

State: no fix for the first half. The second was measured, and gave no wrong count.

Recorded from the project's own reading.

**An empty segment with no timestamps** has only its IP ID once a firewall may renumber it. A flow's only such segment, renumbered, leaves the same captures as its loss beside an orphan with that ID. No rule can tell them apart.

**IPv6 ACKs of one tick** share a core, and two share a digest with a chance of 2^-13. In 2,000 bursts of twelve, all 1,210 losses and 22,790 deliveries were found, and none was unknown.

**Tests.** `tests/system/test_short_cores.py` has both.
