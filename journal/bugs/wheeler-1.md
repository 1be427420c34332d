# wheeler-1: with six collectors, a replay into closed time neither warns nor fails

State: fixed, from level 2.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium. No regression: the fix of [B5](fixed/B5.md) does not reach this case.
- **Promise:** P40, and docs/cluster.md's "warns and exits with 1". Plain use.
- **Shows:** a second capture of a minute that a reader has closed counts in no row. Both probes exit with 0 and log nothing. With three collectors they warn and exit with 1. But there too a probe exits with 0 if it also talks to a third site whose capture has not been replayed.
- **Cause:** `is_too_late` (src/cluster/collector.cpp) looks only at shards that the receiving collector holds, and says no if it holds none of the batch's. It also takes the first lane for all, though that may wait for another site.

**Fix.** A replica that is sent such a batch tells the sender if its second is final, ahead of its word that it has saved it. At level 1 there is no such message.

**Cost.** One byte in each notice between collectors.

**Why the checks missed it.** Their clusters had at most three collectors, which each hold every shard.

**Tests.** `Keeping.ABatchForAFinalSecondIsNamedOnceWhicheverCollectorTakesIt`, `tests/finds/cluster/replay_into_closed_time.py`.
