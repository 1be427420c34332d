# delays-7: `wan` could not borrow a source across a NAT

State: fixed.

A model tester found it. All 38 rows had a bound of 10 ms, where the hop allowed 54 µs.

**Cause.** As for [delays-1](delays-1.md).

**Fix.** The same. The rows now have 54 µs.

**Cost.** As there.

**Test.** `HopSamples.LendASourceAcrossANat`, and `tests/finds/clocks/borrowing_across_a_nat.py`.
