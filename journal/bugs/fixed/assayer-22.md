# assayer-22: a dead second leg delivers every copy of a one-way feed

State: fixed.

A model tester found it.

- **Severity:** high. False deliveries in final rows, after one ordinary fault. It is a variation of [hubs-21](hubs-21.md).
- **Promise:** P178, P182.
- **Shows:** a one-way feed goes over Red through h and over Blue through g, on named circuits. Red's second leg dies. After about 9 s its rows have all 1,000 dropped packets as delivered, with no reason. Red's healthy first leg has them as `repeats`, and no leg is timed. With answers over both carriers the leg delivers none.
- **Cause:** not traced in full. `wan` no longer knows that the carriers are separate, and calls Red's copy a repeat, as documented. The legs then have no loss to place, and seem to take Blue's arrival for a later sighting of Red's copy.

**Test.** `tests/finds/copies/dead_second_leg_of_a_one_way_feed.py`.

**Fix.** That of [assayer-3](assayer-3.md): copies that pass different hubs are traced apart, however `wan` counted them. The dead leg has 1,000 unknown, since `wan` has not called them lost; see [assayer-13](assayer-13.md).
