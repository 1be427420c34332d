# courier-11: one lane's expiry withholds the sums of a late lane in the same shard

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low: the gap is named, but is not real.
- **Promise:** P172. One ordinary fault.
- **Shows:** two lanes share a shard. One's seconds have expired when the other's probes deliver the same period. Those 40 seconds are final and served, but `step=all` gives no row and says that they have expired. With the defaults, a lane that was 5 hours late would lose such sums 5 hours early.
- **Cause:** `Plan::note_gaps` (src/store/archive/query/plan.cpp) makes the expired times doubtful for the whole shard, since `Expired` records no lanes.

**Fix.** The first block after the expired ones tells what each lane had final by then. Only that is doubted, and a query for one path names only that.

**Not chosen.** Lanes in the record of expiry, which needs a new format, and a pass over each pack's listing as it expires.

**Cost.** A query that reaches into expired seconds reads one more block of each shard.

**The same in minutes.** They outlive their blocks, so nothing tells which lanes they had. They now wait to expire, by up to 7 hours, until a later pack of the same time is due too.

**Tests.** `Expiry.OfOneLaneLeavesTheSumsOfAnotherThatWasLate`, `Expiry.OfMinutesWaitsForALaneThatWasLate`, `tests/finds/disks/expiry_beside_a_late_lane.py`.
