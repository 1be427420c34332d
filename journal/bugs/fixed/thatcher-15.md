# thatcher-15: an outage that begins within 5.5 s of another sender's prune is `left_group`

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium. A whole outage is hidden until the next join. 0.7.0 does the same, and so does a cluster.
- **Promise:** P42, P47. One ordinary fault; docs/routes.md gives `left_group` only to the refused sender.
- **Shows:** a receiver has joined two senders of a group by name, and prunes one. The other goes on arriving for 3 s, and then the carrier drops it. All 619 of its later packets are `left_group`, though nobody pruned it. If the outage begins 7 s after the prune, they are lost.
- **Cause:** `MessageReader::note_source` (src/packet/membership.cpp) takes the prune of one sender for a leave of the whole group. Only an arrival after `time_to_leave` undoes that. The other sender's standing join by name is not heeded.

**Test.** `tests/finds/multicast/outage_just_after_a_prune.py`.

**Fix.** From level 2, a leave is not the whole group's while it spares a sender that is joined and has arrived in the last second (`keeps_a_sender`). The list of refusals excuses the pruned one. `tests/rig/group_sender_sweep.py` has the opposite cases: 25 of its 270 had false or hidden loss before the fixes of thatcher-11 to -15, and none has now.

**Rejected.** Sparing any sender that was joined by name: one that has fallen silent would keep the group wanted for minutes after a true leave.

**Left.** An outage that began over a second before the prune is still `left_group` from then on: `test_thatcher_15_*` in `tests/known/test_open_ways.py`.
