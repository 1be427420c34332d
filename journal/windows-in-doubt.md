# A maintenance window takes a path whole, not at all, or in doubt

**Problem.** A path leaves by Blue for a site that has Blue and Red. In Red's window, should its lost packets be left out? Reports voted minute by minute on the
way that deliveries had lately taken. Each change to the vote mended one story and broke another: [window-ways](bugs/fixed/window-ways.md), [fresh8-4](bugs/fixed/fresh8-4.md),
[fresh12-2](bugs/fixed/fresh12-2.md), [fresh15-2](bugs/fixed/fresh15-2.md), [record6-2](bugs/fixed/record6-2.md). Sending the lost packets the other way gives the same captures, so no vote can be right.

**Decision.** The store leaves rows out only by time, sites, `from` and its carrier, which every roll-up keeps exactly. The report reads each line's deliveries
around the window once. If they took both ways, or there were none, the window's time is summed apart and enters only the ranges.

The 22 stories of `tests/system/test_maintenance.py` all take both ways, and have trouble in the window that decides the outcome. On real processes:

| | Range of loss misses the truth | Wrong `met` or `breached` | `inconclusive` |
|---|---|---|---|
| Votes, at 6e159774 | 11 | 4 | 0 |
| In doubt | 0 | 0 | 22 |

A path that keeps to one way is exact, as before. The price is that one stray makes a window's trouble `inconclusive`.

**Options that were only argued.**

- Going by the leaving hand-off alone bills Red's planned work to every path that enters it from Blue.
- Spanning the 99th percentiles of the two sums is no bound: if only the slowest doubtful packets count, the truth is above both. So they move the rank as unknown packets do, but no further than their own least and greatest delay.
- Reading deliveries until an hour after the window would let later traffic change a final line. That reading ends with the period.

**Expired ends.** A window used to grow to whole minutes or hours once finer rows were gone, which hid up to 59 minutes at each end. That minute or hour is now in doubt.

**Outage minutes** come from the lines' timelines, and not from incidents. In the test with a 24 s outage whose senders back off, that gives 0.22 to 0.4 minutes, where it gave 0.4.
The first version took only the carrier's own lines. One stray on Red then made a line shared, and gave 0 to 0 for a real outage on Blue.
So a shared path's outages are in the high end, and in the low end too where the path crossed nothing else in the minutes around them.
