# mason-7: under sampling, a hub's drops of a group are loss on a sound carrier's leg (REGRESSION)

State: fixed.

A model tester found it in random networks. The cause is a guess from the code.

- **Severity:** low to medium. Real loss is charged to a carrier that lost nothing.
- **Promise:** P1. One ordinary fault.
- **Shows:** at 1 in 16, a group comes to a hub and leaves it by one hand-off on Green. A second hub takes it by Red, and passes it on by Green to another receiver. The first hub stops forwarding. Each of its two receivers has 4 samples lost on a Green leg. Before 5ac7b37c they had none.
- **Cause:** not traced. `branch_of_a_missing_packet` (src/match/legs/own_branch.cpp) seems to be sure of the second hub's copy, where few samples show the way.

**Test.** `tests/finds/multicast/sampled_drops_inside_a_hub.py`.

**Fix.** With few samples, the choice between the two hubs was a tie, and the next missing packet took that guess for its way. A hub that sent the neighbouring packet towards the receiver, and not this one, now stays a dead end.
So does the leg before such a hub, if the packet never reached it (seed 920030).

That last doubt made a packet `inconclusive` with no cause in seed 7 of `routes`. It now applies only where the candidates are on two carriers.
