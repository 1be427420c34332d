# delays-17: the same source was trusted again while its uplink was down

State: fixed.

A model tester found it. 15 final rows were 400 ms off within 15 µs.

**Cause.** The probe said `differs` only while the collectors' time was fresh, and only 5 s after a start.

**Fix.** A difference stands until fresh word from the collectors ends it. After a start, their first confirmed time is enough to begin one.

**Left.** The difference is not on the probe's disk, so a probe that restarts out of reach trusts its source until it hears a collector. `tests/finds/delays/delays-18.py` shows that.

**Cost.** If collectors are put right while a probe is cut off, its paths stay degraded until it is back.

**Test.** `AxisTest.ADifferenceFromTheCollectorsStandsFromTheStartUntilTheyEndIt`, and `tests/finds/delays/delays-17.py`.
