# B114: a collector passes its memory budget

State: open. No fix has been tried.

Recorded from the project's own runs and reading ([the budget](../memory-budget.md)). These are one run each, of one collector with the least budget, 256 MiB.

| Case | Peak, MiB |
|---|---|
| The backbone network at 1,600 sites, with no traffic | **304** |
| The reference network at 1,000 sites, with no traffic | 163 |
| Eight readers of 50,000 rows, while 10 sites' files are read | 228 |

So greedy readers did not show it this time, though the run that had 281 MiB had live probes. One row over a long period, and the listings of open pages, were not tried.

**Cause.** What a collector keeps for each site and lane cannot be dropped.

**Test.** `test_b114_*` in `tests/known/test_lateness.py`, with `REHEARSE=1`, since it takes minutes.
