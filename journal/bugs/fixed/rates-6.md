# rates-6: rows by DSCP have no `companions`

State: fixed.

A model tester found it, and read the cause in the code.

- **Wrong answer (range). Plain use.** P65, P219.
- **Trigger:** bursts of IPv6 ACKs, loss in bursts, and a second class on the path.
- **Got:** the class's 95% range misses the truth in about 30 of 37 seconds. Its only flow has the same samples, and misses in about 2.
- **Repeated:** 3 of 3, and in `analyze`.
- **Cause (read):** `count_companions` writes the path and the flows, but not `entry.classes` (`src/match/rows/companions.cpp:34`).
- **Rule:** every row's range allows for its companions. **Elsewhere:** a class's `p99_range`.

**Fix.** Each class's row gets the companions within that class. The range now misses in 1 of 37 seconds.

**Cost.** None.

**Test.** `tests/finds/sampling/companions_by_dscp.py`.
