# delays-16: while a probe was cut off, the status blamed its neighbour's clock

State: fixed.

A model tester found it. An edge borrowed from a hand-off whose uplink was cut. The status blamed the edge in 10 of 12 looks, though no final row was degraded.

**Cause.** A lane's blame took in segments that still lacked records.

**Fix.** Only settled segments blame a clock.

**Cost.** A bad clock is named only once a row that it degrades is settled.

**Test.** `ClockBlame.WaitsForTheProbeThatLendsTheSource`, and `tests/finds/clocks/cut_off_probes_neighbour_is_not_blamed.py`.
