# thatcher-14: after PIM's switch to the shortest path, a sender is lost on the shared tree's carrier

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to high. False loss with no fault, after a step that PIM-SM takes by default. 0.7.0 does the same, and so does a cluster.
- **Promise:** P1, P49. Plain use.
- **Shows:** sites b and c take a group's shared tree by Red, and unicast takes Blue. Site b joins one sender by name on Blue, and prunes it from the shared tree on Red. From 5 s later, every copy that c still gets is lost in b's `wan` by Red: 502 in all. If b had joined by name and prunes that, none is.
- **Cause:** `GroupMemory::note_senders_channel` (src/probe/seal/group_memory.cpp) ignores every sign for the shared tree, even where the tap never saw a join by name. So Red's tap still wants the sender, and `receivers_choice` owes it the copies.

**Test.** `tests/finds/multicast/switch_to_the_shortest_path.py`.

**Fix.** The tap already listed the sender as refused, with the rules for taking that back. `receivers_choice` now reads that too, so probes are unchanged. `tests/rig/group_sender_sweep.py` has the opposite cases: 25 of its 270 had false or hidden loss before the fixes of thatcher-11 to -15, and none has now.
