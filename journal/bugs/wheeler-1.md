# wheeler-1: with six collectors, a replay into closed time neither warns nor fails

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium. No regression: the fix of [B5](B5.md) does not reach this case.
- **Promise:** P40, and docs/cluster.md's "warns and exits with 1". Plain use.
- **Shows:** a second capture of a minute that a reader has closed counts in no row. Both probes exit with 0 and log nothing. With three collectors they warn and exit with 1.
- **Cause:** `is_too_late` (src/cluster/collector.cpp) looks only at shards that the receiving collector holds, and says no if it holds none of the batch's.

**Test.** `tests/finds/wheeler/wheeler-1.py`.
