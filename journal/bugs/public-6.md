# public-6: `reordered` is not exact at 1 in 1

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

Wrong answer, small; plain use. P220.

- **Trigger:** small datagrams leave back to back, 107 ns apart, with nanosecond stamps. The path swaps two of each burst.
- **Expected:** 750. **Got:** 85. It is exact when they leave 1.3 µs apart.
- **Cause (read):** order is kept only to the microsecond (`turn_of`, src/match/rows/reordering.cpp:11), and ties do not count.
- **Rule:** keep the tap's order within a microsecond, or call the count a lower bound.

**Test.** `tests/finds/public/public-6.py`.
