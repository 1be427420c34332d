# K45: `analyze` keeps the wrong stamps of an encrypted capture that is under a second off, with a warning

State: fixed, by stating the error.

**Found** in the project's own runs and reading, up to 0.5.0.

**How it showed.** Two sites behind IPsec, one with free clocks up to 700 ms off: all 20 mixes had that site's rows in the wrong seconds, after the warning.

**Cause.** No packet is in both sites' captures, so nothing measured the offset.

**Fix.** Packets arrive with the spacing at which they left. `analyze/rhythm` compares two captures' counts in bins of 2 ms, and moves one only if each direction agrees
at a single lag, and the two lags rule its stamps out. All 20 pass. Of 90 harder mixes, with jitter, queues, periodic streams and down to 10 packets a second, 33 were wrong and 13 refused.
Now 18 are wrong, all among the 33, and 4 are refused. Tests: `Rhythm.*`, and `k45-*` in `tests/system/mended_mixes`.

**Cost.** Up to 60 million multiplications for each pair of a capture that is adrift and one that is placed.

**Not built.** Aligning the captures' ends would mend every emulated case, since the emulator starts all at once. It would also move right stamps wherever two captures were started by hand.

**Thin captures.** It took 100 packets each way, and now takes 16: the peak must stand out as far as before, and 100 pairs of unrelated thin captures gave none. Of 90 new mixes, 31 were wrong and 15 are.

**Rows say so.** Every row from a capture that nothing places now has the reason `clock_uncertain`: `test_so_does_one_from_a_capture_that_nothing_places`.

**Still not placed.** Those 15 have 20 or 80 ms of jitter on every packet. Trying bins of 8 and 32 ms as well, with a lower bar, mended 3 of them, which is not worth the risk of moving right stamps.
One-way and periodic traffic are not placed either. A forward step before the first shared packet was not tried.

**The error is stated.** Such rows have a `time_error_ms` of 2,000, to which the checker holds them. One end of the capture is stamped within a second of another's, or it is refused, and we take it to have truly been as near.
A fresh mix then showed a step in such a capture, which no shared packet could reveal. Its largest break in the stamps now counts towards the error too.

**Test.** `k45-*` in `tests/system/mended_mixes/guessed`.
