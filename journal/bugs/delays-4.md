# delays-4: a `bad_clock` incident names only the good clock

State: open.

A model tester found it, and read the cause in the code.

- Wrong answer; plain use, with two poor sources. P130.
- **Trigger:** two spokes have sources good to 400 µs, and talk to ops, whose source is good to 3 µs.
- **Expected:** the spokes, as in the status. **Got:** one incident, "The clock of ops-red degraded its delays".
- **Cause:** `blame_clocks` (src/reports/incidents/grouping.cpp:486) picks the probe with the most degraded rows. In a star that is always the centre.
- **Rule:** blame follows each end's share of the bound.
- **Elsewhere (seen):** a wrong hub-blue also gives an incident for "hub-red or north-red", which are both right.

**Test.** `tests/finds/delays/delays-4.py`.

**Failed attempt.** Grouping cleared each probe that had a healthy path meanwhile, and named all the rest. The script then passed, and so did `incidents_bench`.
But the API gives grouping only the rows with trouble, so nothing is ever cleared there, and one bad clock in a mesh would have named all 40 sites. It was not kept.

**To try.** Store with each degraded second which end has the larger share of its bound. That changes the sheets' format.
