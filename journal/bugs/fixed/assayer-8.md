# assayer-8: a thinned group gives each carrier rows for the other's receiver, and an `inconclusive` report

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium. Wrong counts and verdicts with no fault. It shares its cause with [chaos-13](chaos-13.md), but needs no hub.
- **Promise:** P201, P218.
- **Shows:** under `auto`, a group goes to b by Blue and to c by Red, and is thinned. Red gets `wan` rows to b with `sent` 0 and all 59,951 `packets`, and each such second is unknown time. Its line for b and its total are `inconclusive`. Without thinning there are no such rows, and Red is `met`.
- **Cause:** `probes_that_had_samples` (src/match/segment.cpp) gives a row to each probe with a thinned block. `add_unsampled` (src/match/rows/unsampled.cpp) leaves out a probe whose samples count elsewhere only while `base_bits` is 0.

**Fix.** A probe whose samples in the window are all of flows that it carries for other receivers gets no row, and its unsampled packets are not followed.

**Test.** `tests/finds/multicast/thinned_group_on_two_carriers.py`.
