# carter-2: a flow collector counts a group once for each carrier, if its source has no edge probe

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low: a wrong count in plain use.
- **Promise:** P223, and docs/formats/ipfix.md: a multicast flow's "counts add up to the largest", and `end_to_end` is exported "so that a receiver counts each packet once". It is a variation of [outlets-5](outlets-5.md).
- **Shows:** a site has a hand-off on each of Blue and Red, and no edge probe. It sends a group to one receiver on each. Both were sent 113 packets, and the records' packetDeltaCounts add up to 226. With an edge probe they add up to 113.
- **Cause:** `GroupCounts::share_of` (src/api/export/group_counts.h) takes rows for the same packets only if they have the same `from`. Without an edge, `end_to_end` begins at each receiver's own hand-off.

**Fix.** In `end_to_end`, rows are of the same packets if they have the same source site. A receiver's rows from several probes are added first.

**Test.** `GroupCounts.AddUpToTheLargestReceiversByWhicheverProbesItsPacketsLeft`, and the script carter-2.
