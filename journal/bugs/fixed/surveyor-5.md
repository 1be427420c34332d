# surveyor-5: a hub moves a group onto a dead circuit, and that leg has no row (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. A carrier's outage is in no leg, and a healthy hub and first leg get the blame. A regression since 0.7.0.
- **Promise:** P178, P184, P42. One ordinary fault, with every circuit named.
- **Shows:** a hub moves a receiver's copy to a circuit that is dead, or back to one. Its tap sees all 1,200 packets enter that circuit, which leads to that receiver alone. The leg has no row, the transit has 99 lost, and the healthy first leg has 1,100 `inconclusive`. 0.7.0 has 1,101 lost on the right leg, and the same 99.
- **Cause:** `GroupWays::entries` (src/match/ways/group_ways.cpp) keeps the hand-off that last had the group, and adds the sole end of the circuit that the packet entered. That gives two dead ends, the hub and the leg, and `ends_at_its_dead_ends` (src/match/legs/branches.cpp) then places the loss on neither, though the hub has stopped using the old exit.

**Test.** `tests/finds/multicast/hub_moves_onto_a_dead_circuit.py`, also with `--back`.

**Fix.** A circuit that leads to this receiver alone has lost what entered it, whatever the other dead ends are ([the design](../../own-branch.md)).
