# thatcher-11: a sender that a receiver has pruned is lost by its other carrier

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss with no fault. It is left of mason-12, whose test reads only `wan` on unnamed circuits. A cluster does the same.
- **Promise:** P1, P49. Plain use of multicast that is balanced by sender.
- **Shows:** site b takes one sender by Red and another by Blue, and c takes both by Blue. Site b prunes the first. All 654 later packets of that one are lost in its `end_to_end`, and on named circuits 453 in its `wan` by Blue. If Red keeps another sender, 3 s of them are lost.
- **Cause:** the pruned sender was all that Red's tap had of the group, so it has left the whole group, and `GroupMemory::refused_senders` (src/probe/seal/group_memory.cpp) then lists no sender. `Refusal::stands` (src/match/fate/loss/left_group.cpp) needs some tap to list it, and the group itself still arrives by Blue.

**Test.** `tests/finds/multicast/pruned_sender_and_another_carrier.py`.

**Fix.** A hand-off that took the sender, and has left the whole group, has refused it. If no hand-off in use ever took it, the ends of idle circuits are asked too. `tests/rig/group_sender_sweep.py` has the opposite cases: 25 of its 270 had false or hidden loss before the fixes of thatcher-11 to -15, and none has now.

**Cost.** Such a sender's missing packets wait for those probes.
