# sawyer-10: after a restart in an outage, a receiver's legs hold another receiver's copies (REGRESSION)

State: fixed.

A model tester found it.

- **Severity:** low. No loss is false, but a leg and a transit that the path never used have its packets, with an untrue reason.
- **Promise:** P49, P42. Two ordinary faults.
- **Shows:** `random_ways.py 4200081 1 --twist restart`. A receiver's direct circuit fails, and one site's probes begin during that. A hub's copies for a second receiver are in the first one's leg and transit, 298 each, unknown as `identical_packets`. Seeds 4200099 and 4200106 fail too, so three of 150. Before the fix of [moved groups](moved-groups.md) those three were right.
- **Cause:** not traced. The new last resort of `GroupWays::way` (src/match/ways/group_ways.cpp), or `other_entries` (src/match/legs/own_branch.cpp), may add the hub's branch.

**Test.** `tests/finds/multicast/legs_after_a_restart_in_an_outage.py`.

**Fix.** Its seeds pass since a circuit to the receiver alone comes before hand-offs whose probes are off ([thatcher-20](thatcher-20.md)), which showed the same way.
