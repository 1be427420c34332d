# paper-3: Adding a host to a watch turned its real breach `inconclusive`

State: fixed.

A model tester found it. It came from [office-6](office-6.md)'s fix: the period is read in parts, and a line's percentile lay anywhere between theirs.

**Fix.** It is also at least the median of any part that has a tenth of the packets. That holds for a carrier's several probes too. No cost.

**Left.** Where only the 99th percentile of one part is beyond the limit, the line is `inconclusive`, since rows do not carry their histograms.

**Test.** `SlaReport.ASmallFastPartDoesNotExcuseALargeSlowOne`.
