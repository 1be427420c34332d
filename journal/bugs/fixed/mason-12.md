# mason-12: after a receiver prunes one sender, another receiver's copies of it are lost on its other carrier

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss with no fault. It is left of surveyor-7.
- **Promise:** P1, P49. Plain use of multicast that is balanced by sender.
- **Shows:** site b takes one sender by Blue and another by Red, and site c takes both by Red. Both of b's taps see joins that name their senders. Site b prunes the first sender, and all 115 later packets of that one are lost on its path by Red.
- **Cause:** not traced. Once no hand-off wants the sender, the one that still takes the group seems to be owed it (src/match/ways/group_ways.cpp), though it saw no prune and never had that sender.

**Test.** `tests/finds/multicast/one_sender_is_pruned.py`.

**Fix.** The hand-off that last had a sender stays its way after a prune. And one that never took that sender need not have seen it refused.
