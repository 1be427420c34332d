# outlets-2: With over 50 sites, a burst within the threshold raises the critical alert

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Other promise: a false page. Plain use.** P124, P123.
- **Trigger:** a path with a limit of 1% runs clean, and then loses 80 packets in 4 s. That is 0.49% of the run, and the report says `met`.
- **Got:** `SojournPathLoss` fires, naming the carrier. With 50 sites it does not. By arithmetic, a fifth of the threshold is enough.
- **Repeats:** 2 of 2.
- **Cause:** the path's own series begins with the burst, and its earlier deliveries stay in the pool (path_counters.cpp:112). So the ratio is over one minute, not five. The rule is that of outlets-4.
- **Elsewhere:** delay, variation, and the share of down seconds.

**Test.** `tests/finds/outlets/outlets-2.py`.
