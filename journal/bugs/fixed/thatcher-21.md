# thatcher-21: a hand-off that has joined a silent sender is owed the other senders of its group

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss with no fault and no reason. It is left of surveyor-7. 0.7.0 does the same.
- **Promise:** P1, P49. Plain use, as with a standby source.
- **Shows:** site b has joined one sender by name on Blue, and a silent one on Red. Site c takes the first by Red, and unicast takes Blue. All 1,014 copies for c are lost in the `wan` to b by Red. If the second sender sends, none is.
- **Cause:** `GroupWays::receivers_choice` (src/match/ways/group_ways.cpp) rules a hand-off out only if other senders have arrived there. Its joins by name are not enough.

**Test.** `tests/finds/multicast/hand_off_joined_a_silent_sender.py`.

**Fix.** That of [sawyer-9](sawyer-9.md).
