# delays-4: a `bad_clock` incident names only the good clock

State: fixed.

A model tester found it, and read the cause in the code.

- Wrong answer; plain use, with two poor sources. P130.
- **Trigger:** two spokes have sources good to 400 µs, and talk to ops, whose source is good to 3 µs.
- **Expected:** the spokes, as in the status. **Got:** one incident, "The clock of ops-red degraded its delays".
- **Cause:** `blame_clocks` (src/reports/incidents/grouping.cpp:486) picks the probe with the most degraded rows. In a star that is always the centre.
- **Rule:** blame follows each end's share of the bound.
- **Elsewhere (seen):** a wrong hub-blue also gives an incident for "hub-red or north-red", which are both right.

**Test.** `tests/finds/incidents/bad_clock_names_the_wrong_one.py`.

**Failed attempt.** Grouping cleared each probe that had a healthy path meanwhile, and named all the rest. The script then passed, and so did `incidents_bench`.
But the API gives grouping only the rows with trouble, so nothing is ever cleared there, and one bad clock in a mesh would have named all 40 sites. It was not kept.

**Fix.** From level 2, a degraded second stores which end is at fault: near, far, each, or either where the two contradict each other. It shares a byte with `unbounded`, and traces keep it as a fault, so neither needed a new layout. Counting paths now only chooses among one end's probes. Two ends in dispute are named together, on all their paths.

`test_the_centre_of_a_star_is_named_alone_only_for_its_own_clock` tests it.

**Cost.** 0.7.0's `verify` cannot read evidence with such a second. Seconds from before the raise are blamed by counting, as before.
