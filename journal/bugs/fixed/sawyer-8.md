# sawyer-8: a move of one sender during an outage makes the other's loss `left_group` (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. A carrier's outage is hidden under an untrue reason.
- **Promise:** P42, P47. One ordinary fault.
- **Shows:** b takes two senders by name on Red, which drops all from 3 s. At 6 s b prunes one there, and joins it on Blue. All later packets of the other, which nobody pruned, are `left_group`: 394 in 8 s. Before the fix of [thatcher-11](thatcher-11.md) they were lost, as they are if Red fails 3 s after the move.
- **Cause:** `Refusal` (src/match/fate/loss/left_group.cpp) now reads the whole group's signs for a sender that the hand-off once took (`sender = group`). A prune of another sender is a leave of the group there, unless this one is arriving. So it stands as this sender's refusal, though the sender's own channel has a join and no prune.

**Test.** `tests/finds/multicast/one_sender_moves_in_an_outage.py`.

**Fix.** The group's signs speak for a sender only after a leave of all sources. Otherwise its own channel does, which has its own prunes alone.
