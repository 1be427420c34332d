# flows-1: a flow with an undecided segment reads "0%" and "final"

State: fixed.

A model tester found it, and read the cause in the code.

One ordinary fault. P132, and "the segment in which it did worst" in docs/console.md. 3 of 3 runs.
- **Trigger.** An edge probe is dead, retired or blind, and the LAN beside it loses 30% for 5 s. Open Flows in the default segment, Any.
- **Expected.** "not yet known", "not known" or a tag on each such flow's line.
- **Got.** All 32 flows read as "WAN, 0% (0 of 250 packets), final", in each order. That is true of the WAN alone. With a dead probe there is a general banner. With a retired or blind one there is none.
- **A dead or paused hand-off** is shown rightly, as "not yet known", while provisional flow rows are served. Once a collector stops serving them, all lines read "Egress, 0%, final", under two banners. That was seen once, on the six-site demo with busy cores (98 of 98 lines, 37 s after the kill). The script judges this case, but at its light load it passes.
- **Cause.** `worstOfEachFlow` (`data/ranking.ts:14-16`) compares only packets lost, and prefers the WAN in a tie. Pending, unknown and missing segments leave no mark.
- **Rule.** A flow's line is healthy and final only if all its segments are decided for the period shown.

**Fix.** In Any, a line has a quiet figure only if the flow's other rows are decided, and no entry probe that it may have passed was late or blind. Where its row is not at hand, the path's stands in.

**Test.** `tests/system/test_console_coverage.py`, and the script flows-1.
