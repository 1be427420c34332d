# gleaner-6: the first second of drops after a rejoin is in no row (minor)

State: fixed.

A model tester found it, and read the cause in the code.

b takes Red, and rejoins a dead Blue. 30 of 453 drops are not sent, lost or unknown in `wan`. The release has 453 lost.
The manual allows 1 s after a join before loss counts. Likely cause: `newcomers` in `GroupWays::entries`.

**Fix.** That of [gleaner-5](gleaner-5.md). A hand-off that has just joined, or is about to leave, is in doubt, and its missing copies are unknown in `wan`.

**Test.** `tests/finds/multicast/drops_just_after_a_rejoin.py`.

**Then left,** and since fixed: if a hub made the second copy and it went missing, no leg had it. It is now among the `repeats` of its leg (`test_a_hubs_second_copy_*` in `tests/system/test_possible_ways.py`).
