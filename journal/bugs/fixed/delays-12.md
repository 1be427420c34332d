# delays-12: a source 400 ms from the collectors was trusted if the far probe borrowed its time

State: fixed.

A model tester found it. 17 of 17 rows were 400 ms off within 62 µs, and a healthy carrier was `breached`.

**Cause.** The check ran after the solver, on the pair's own two probes, and needed the other one to say `agrees`. The solver's lab had no way to state a probe's concord.

**Fix.** `disputed_sources` now names every source that no bound may rest on, before anything is solved. A source is among them if it differs from the collectors while any other source in the solution confirms them. The check on the pair is deleted. Bounds then rest on traffic, as the manual always said.

**A wrong guess.** At first any source that did not dispute the collectors outvoted one that did. With all collectors wrong, that degraded good clocks beside a probe that had yet to hear them (`skewed` seeds 8 and 12).

**Cost.** One pass over the window's headers for each solution.

**Test.** `Suspects.ASourceFarFromTheCollectorsIsDroppedThoughTheFarProbeOnlyBorrowsItsTime`, `Suspects.CollectorsThatNoSourceConfirmsOutvoteNone`, and `tests/finds/clocks/wrong_source_beside_a_borrower.py`.
