# sawyer-7: a sender that moves off a dead circuit is still lost on it

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss, of packets that all arrive by the other carrier. It is no regression.
- **Promise:** P1, P49. One ordinary fault.
- **Shows:** b and c take two senders by Red, which from 3 s drops the group before b. At 6 s b prunes one there and joins it on Blue. All of it arrives, yet each of c's copies is lost in b's `wan` by Red: 407 in 8 s. If Red fails 3 s after the move, none is.
- **Cause:** `GroupWays::receivers_choice` (src/match/ways/group_ways.cpp) rules a hand-off out for a sender only if the group arrived there later than that sender did. On a dead circuit nothing does, so the prune is not heeded.

**Test.** `tests/finds/multicast/sender_leaves_a_dead_circuit.py`.

**Fix.** While another hand-off wants the sender, one that has refused it is ruled out, whether or not anything arrives there.
