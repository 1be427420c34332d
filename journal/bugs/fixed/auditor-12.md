# auditor-12: a watch's line was `final`, and its seconds then changed

State: fixed.

A model tester found it, on real processes, in about 1 line in 1,000 of reports that ended at the present.

**Cause.** A watch's line takes its time from its path's rows, which are read first. It took its state from its own rows alone, and the last second could turn final between the two reads.

**Fix.** It is provisional, and awaits records, whenever its path's rows do, or if the path has no row yet.

**Test.** `SlaReport.AWatchIsNoMoreFinalThanThePathThatGaveItsTime`.
