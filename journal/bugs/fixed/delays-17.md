# delays-17: the same source was trusted again while its uplink was down

State: fixed.

A model tester found it. 15 final rows were 400 ms off within 15 µs.

**Cause.** The probe said `differs` only while the collectors' time was fresh.

**Fix.** A difference stands until fresh word from the collectors ends it. So does an agreement, or cutting off the good probe would have the same effect.

**Tried and undone.** Letting the first confirmed time after a start begin a difference degraded good clocks at a collector's passing mistake (`mixed` seed 117). So a restart still clears a difference: see [delays-18](delays-18.md).

**Cost.** If all collectors' clocks are set while a probe is cut off, its paths are degraded until it is back.

**Test.** `AxisTest.ADifferenceFromTheCollectorsStandsUntilTheyEndIt`, and `tests/finds/clocks/dispute_outlasts_a_cut_uplink.py`.
