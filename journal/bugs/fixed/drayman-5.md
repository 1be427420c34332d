# drayman-5: a carrier's outage of a group is lost in the hub, if the hub sends the receiver other traffic by a second carrier

State: fixed.

A model tester found it. The cause is a reading of the code, and is not confirmed.

- **Severity:** wrong answer: false loss in `transit`, and none on the carrier. It takes plain use with named circuits, and one outage. 0.7.0 has it too.
- **Promise:** P1, P42, and routes.md#a-receivers-way.
- **Shows:** a hub passes one sender's flow of a group on by Red, and another's by Blue. Red fails, and the hub's tap on Red sees every packet leave. From the outage's second second, all 200 are lost in the hub's `transit`, and Red's leg has no row.
  If the flow on Blue is to another group, or is plain unicast, they are `inconclusive` on the first leg, and Red's leg again has no row. With no flow on Blue, all 200 are lost on Red's leg. `analyze` gives the same.
- **Cause:** once none of the flow's own packets arrives in the window, its way is taken from the flows that do (`customs.way_of_others` in `ends_at_its_dead_ends`, src/match/legs/branches.cpp), so the sighting on Red counts as another receiver's branch.
  `GroupWays::dead_ends_before` also takes the unused exit on Blue for a dead end inside the hub. Neither explains the cases of two groups and of unicast, which were not traced.

**Test.** `tests/finds/multicast/outage_beside_a_hubs_second_carrier.py`, alone, or with `--groups` or `--unicast`.

**Fix.** Those guesses are deleted ([the design](../../own-branch.md)).
