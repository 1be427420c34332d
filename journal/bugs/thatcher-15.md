# thatcher-15: an outage that begins within 5.5 s of another sender's prune is `left_group`

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** low to medium. A whole outage is hidden until the next join. 0.7.0 does the same, and so does a cluster.
- **Promise:** P42, P47. One ordinary fault; docs/routes.md gives `left_group` only to the refused sender.
- **Shows:** a receiver has joined two senders of a group by name, and prunes one. The other goes on arriving for 3 s, and then the carrier drops it. All 619 of its later packets are `left_group`, though nobody pruned it. If the outage begins 7 s after the prune, they are lost.
- **Cause:** `MessageReader::note_source` (src/packet/membership.cpp) takes the prune of one sender for a leave of the whole group. Only an arrival after `time_to_leave` undoes that. The other sender's standing join by name is not heeded.

**Test.** `tests/finds/thatcher/thatcher-15.py`.
