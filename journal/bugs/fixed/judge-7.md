# judge-7: one lossy subnet behind a second edge probe was up to four incidents

State: fixed.

A model tester found it, on real processes. It was a regression of [auditor-1](auditor-1.md)'s fix, which [fresh8-1](fresh8-1.md) had mended only for total loss.

**Cause.** Lost samples were compared only where the other segment's episode lay inside that of `end_to_end`. Here the edge's short outages lay inside a long, slight loss of `wan`.

**Fix.** A longer episode of the same path counts for its share of that time, with room for chance. Half of the lost samples explain it, as before.

**Cost.** A quiet tunnel's outage is not listed beside a loss on its own path that takes about half as many samples a second. [fresh12-4](fresh12-4.md) narrowed that to loss that no other edge shows.

**Test.** `Incidents.AQuietEdgesOutageIsLeftOutIfItsPathsLongerLossHasAsManyPackets`.
