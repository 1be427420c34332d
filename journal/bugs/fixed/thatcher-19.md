# thatcher-19: loss of a sender that has gone back to the shared tree is `inconclusive` (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low. Real loss is unknown for as long as it lasts. 0.7.0 finds it all. A cluster does the same.
- **Promise:** P42. One ordinary fault.
- **Shows:** site b takes a group's shared tree by Red, and one sender by name on Blue. It prunes that and repeats its join for all sources on Red, which drops all of that sender. All 500 packets are `inconclusive`. If b joins it by name on Red, they are lost.
- **Cause:** the fix for mason-12, `if (own == 0) own = former` in `GroupWays::receivers_choice` (src/match/ways/group_ways.cpp), keeps the hand-off that pruned a sender as its way. Red is then ruled out for having only other senders, though it has a standing join for all sources.

**Test.** `tests/finds/multicast/sender_returns_to_the_shared_tree.py`.

**Fix.** A sender that no hand-off wants by name is due at those with a standing join for all sources that have not refused it. Only then do its former hand-offs count.
