# delays-13: the same source at a hub was trusted on the other leg

State: fixed.

A model tester found it. 17 of 17 rows of the first leg were 400 ms off within 21 µs, and the fault was put on a good source.

**Cause.** The check against the collectors was skipped once the solver doubted any source, and it had doubted the wrong one.

**Fix.** As for [delays-12](delays-12.md): a disputed source is dropped first, and others only if that leaves a contradiction.

**Cost.** As there.

**Test.** `Suspects.AHubsSourceFarFromTheCollectorsIsDroppedOnBothLegs`, and `tests/finds/clocks/hubs_wrong_source_on_its_other_leg.py`.
