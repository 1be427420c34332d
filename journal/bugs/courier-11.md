# courier-11: one lane's expiry withholds the sums of a late lane in the same shard

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Severity:** low: the gap is named, but is not real.
- **Promise:** P172. One ordinary fault.
- **Shows:** two lanes share a shard. One's seconds have expired when the other's probes deliver the same period. Those 40 seconds are final and served, but `step=all` gives no row and says that they have expired. With the defaults, a lane that was 5 hours late would lose such sums 5 hours early.
- **Cause:** `Plan::note_gaps` (src/store/archive/query/plan.cpp) makes the expired times doubtful for the whole shard, since `Expired` records no lanes.

**Test.** `tests/finds/courier/courier-11.py`.
