# B141: live rows trust a source for a moment after a third site has contradicted it

State: fixed, by the first of two attempts that had been undone. [The largest movement](../largest-movement.md) has what it costs now.

From the project's own list. For one or two seconds, until the notice is in the probe's batches, its other paths turn final with a bound that is false.

**Cause.** A row with nothing missing turns final 250 ms after its second. A scout on another lane needs about as long to find the contradiction, and its notice longer still.

| Attempt | The test | What it cost |
|---|---|---|
| Every timed row of a network with three sites waits the whole loss wait, and reads the notices that came meanwhile | Passes | See below |
| Only those wait whose fastest packets have moved by over 1 ms, or are too few to tell | Passes | With jitter, many healthy seconds waited, and were judged twice. Counted instructions rose by 60% on the `busy` load and 32% on `wide`. |

The first, at the reference load on an idle machine:

| Measure | Without | With |
|---|---|---|
| Calm, one run each: median and p99 time to final | 0.70 and 2.36 s | 2.73 and 2.85 s |
| Collectors' cores | 6.15 | 6.94 |
| `kill`, three runs each: the survivors' peak memory | 983 to 1,005 MiB | 1,081 to 1,149 MiB, on a budget of 1,024 |
| `kill`: seconds that took over 10 s | None | None |

Its sampling under `kill`, and `ten-sites`, were not read. Four fault tests that expect early rows failed, and were not changed.

**Why it was undone.** It broke the memory budget at every loss of a collector, and we found no way round that: scouts join a second at once, and the join is kept until the verdict. A wrong bound is the graver kind of bug, so this was a close call. But it takes a source that has just gone wrong and lasts two seconds, and the fix still leaves any notice that takes longer than the loss wait.

**Wrong guess.** Waiting alone changed nothing. The verdict read the later notices only for contradictions within a site.

**A short loss wait** once cut the wait for notices short too. It is now 2 s whatever the loss wait. With 200 ms the test had a row 40 ms off within 12 µs.

**A third site that is cut off** is not waited for. Any site could accuse either end, so waiting would let one site's outage hold up every path's delay, against the promise that missing input delays only its own rows. Its earlier notices stand while it is away.

**Test.** `test_a_live_row_does_not_trust_*` in `tests/system/test_moving_clocks.py`. The rest of B141, errors of over 14 s, has no fix: see [wrong sources](../wrong-sources.md).
