# incidents-in-flux: Incidents were called over while their rows were still late

State: fixed.

A lead said that collectors list different incidents while input flows.

**What a run showed.** Four sites streamed for 200 s, with five faults and a stalled probe. Three collectors were asked together every 1.3 s, and no two answers differed. But the stalled probe's incident was called over five times, and went on each time.

**Cause.** `ongoing` went by the collector's own clock, and the list by final rows, which may be late.

**Fix.** An incident is also ongoing while the final seconds of one of its paths end in it, and the clock is the cluster's. No cost.

**Then.** Each collector keeps its list for 1 to 6 s, so two that are asked together can differ by the seconds that turned final meanwhile. In that run a finished loss also moved its start by 1 s, and its count by 3 of 248, as the hour's background was learnt. Such incidents are now `provisional`: see [B65](B65.md).

**Test.** `Routes.CallNoIncidentOverWhileTheSecondsAfterItAreNotFinal`.
