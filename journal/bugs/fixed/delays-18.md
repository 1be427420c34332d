# delays-18: a restart clears a source's difference from the collectors

State: fixed.

It is what is left of [delays-17](delays-17.md). A probe's source is 400 ms wrong, its uplink is cut, and it restarts. 16 of 32 final rows lay outside their bound.
In reach, a restart has the same effect for its first 5 s.

**Cause.** The difference is only in the probe's memory.

**Test.** `tests/finds/clocks/dispute_outlasts_a_restart.py`.

**Fix.** The probe keeps an empty file, `source-in-dispute`, while the collectors or a notice contradict its source. After a restart it says `differs` until the collectors' time has lasted. `AxisTest.ADisputeOfTheLastRunStandsUntilTheCollectorsEndIt` tests it.

**Cost.** A source that was mended during the restart is dropped for about 5 s more.
