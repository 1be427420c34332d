# public-6: `reordered` is not exact at 1 in 1

State: fixed.

A model tester found it, and read the cause in the code.

Wrong answer, small; plain use. P220.

- **Trigger:** small datagrams leave back to back, 107 ns apart, with nanosecond stamps. The path swaps two of each burst.
- **Expected:** 750. **Got:** 85. It is exact when they leave 1.3 µs apart.
- **Cause (read):** order is kept only to the microsecond (`turn_of`, src/match/rows/reordering.cpp:11), and ties do not count.
- **Rule:** keep the tap's order within a microsecond, or call the count a lower bound.

**Test.** `tests/finds/copies/reordering_is_exact.py`.

**Fix.** A slice lists a flow's records in the tap's order, so that now decides between packets that left in one microsecond. `test_close_packets.py` checks it on each segment, and that a burst in order counts for nothing.

**Cost.** None.

**Arrivals.** Those in one microsecond tied too, since a plain packet keeps only the time of its arrival. A tie is now looked up in the far probe's list (`rows/photo_finish.cpp`), at 1 in 1 and outside the steps.
That reads the tied slot's records once more. A rank in each sighting would have needed bits that it lacks.

**DSCPs.** A slice lists each DSCP apart, so packets of one microsecond under different DSCPs still tied. From level 3 the headcount lists such ties in the tap's order (`batch/ties.h`), at both ends.
That costs nothing where no flow has any. A leg or transit does not read the list.
