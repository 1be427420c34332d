# assayer-18: with no clock source, copies over two steady carriers count as one packet

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to high. A carrier has no rows, with default clocks and no fault.
- **Promise:** P42, P58, P70.
- **Shows:** every packet goes over Red (10 ms) and Blue (30 ms) in both directions, on named circuits with 50 µs of jitter. Red has no `wan` rows, and its copies are Blue's `duplicates`. When Red drops 0.5%, no row has that loss or any reason. With declared clocks, both have their rows.
- **Cause:** under loose clocks `Carriers::vote` (src/match/fate/twins/carriers.cpp) tells two carriers from two views of one frame only by over 100 µs of jitter. `weigh` then takes the taps to overlap, in spite of the circuits.

**Fix.** The taps are separate if the two carriers' round trips differ by over 5 ms. The clocks cancel out of those.

**Test.** `tests/finds/copies/two_carriers_with_no_clock_source.py`.

**End.** With no round trip, the second carrier's copies are its `repeats`: `test_with_no_clock_source_one_way_copies_count_on_both_carriers`.
