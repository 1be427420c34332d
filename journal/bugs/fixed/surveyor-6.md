# surveyor-6: a hub that never sees a group hides the loss on its direct leg (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. A carrier's loss is missing from its legs, which reports go by. A regression since 0.7.0.
- **Promise:** P42, P178, P184. Plain use, with unnamed circuits.
- **Shows:** a group goes direct to b over Blue, which drops 83 packets, and to c over Red. The sites list a hub, whose healthy taps see none of it. Blue's leg has 0 lost and 83 `inconclusive`, at any rate. 0.7.0 has all 83. docs/routes.md admits this only for a packet that could still have come another way, and here its neighbours all went direct.
- **Cause:** a hub with no sign of the group may take it by any hand-off (`entries_of_hub`, src/match/ways/group_ways.cpp). So c's copy on Red is a second dead end for b, and `ends_at_its_dead_ends` (src/match/legs/branches.cpp) wants them all on one carrier.

**Test.** `tests/finds/multicast/direct_leg_beside_a_hub.py`.

**Fix.** The ways of the packets around it rule out the other dead end ([the design](../../own-branch.md)).
