# surveyor-9: a group's outage after a hub leaves its leg after 3 s, if other traffic takes another circuit

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to high. Nearly all of a carrier's outage is in none of its legs, and a healthy carrier's leg is `inconclusive`. 0.7.0 is wrong too, and puts the loss inside the hub.
- **Promise:** P42, P178, P184. One ordinary fault, with every circuit named and one receiver.
- **Shows:** a hub sends a group over Blue, and unicast or another group over Red. Blue drops 2,000 packets in 20 s. Its leg has 300 lost and then no rows, and the first leg has 1,700 `inconclusive`. With no other traffic every row is right, and so is a unicast flow's outage. While Blue's far tap is off instead, the packets are unknown in the hub's transit, which was seen to pass them.
- **Cause:** `keep_own_branch` (src/match/legs/journey.cpp) keeps a missing packet's going only if it is among `customs_.exits()`, which any flow's arrivals in the window set. Once the group's last arrival has left the window, only Red is an exit. The receiver's remembered way and the circuit's name are not asked.

**Test.** `tests/finds/multicast/outage_after_a_hub.py`.

**Fix.** That guess is deleted ([the design](../../own-branch.md)).
