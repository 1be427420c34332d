# outlets-3: With over 50 sites, a carrier's loss raises a second critical alert, "to other sites"

State: fixed.

A model tester found it, and read the cause in the code.

- **Other promise: a false page. Plain use.** P124, P123.
- **Trigger:** sites have edges. Blue's limit is 0.1%, as in the manual's example, and north -> ops loses 0.4% on it. That is two thirds of north's traffic.
- **Got:** beside the true alert, "Loss from north to other sites in the end_to_end segment", with no carrier. Nothing is lost towards any other site.
- **Repeats:** 2 of 2.
- **Cause:** `wan` leaves the pool by Blue's limit, while `end_to_end` has no carrier and stays, by the default 1% (path_counters.cpp:109). Line 52 ties them only the other way round.
  The rules then subtract no `wan` loss from the pool's `end_to_end`, and lend it Blue's limit (rules.yml:98, :107).
- **Rule:** all segments of a path leave the pool together.

**Fix.** Trouble is kept by direction, and is decided for all of a second's segments before any is counted.

**Cost.** The limit is 1,500 directions on a collector, where it was 5,000 series.

**Test.** `Pooling.EndToEndLeavesThePoolWithAnyOtherSegment`, and the script outlets-3.
