# sawyer-14: as a receiver's probe stops, one second of its sender is lost on the other carrier

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low. One second of false loss, at about one stop in four. It is what is left of [thatcher-12](thatcher-12.md), and no regression. A cluster does the same.
- **Promise:** P1, P49. One ordinary fault.
- **Shows:** b takes one sender by Red and another by Blue, and c takes both by Blue. b's probe on Red stops at the end of a second. Two seconds later, all 47 of c's copies of the first sender are lost in b's `wan` by Blue. The seconds before and after are right.
- **Cause:** it seems that this second's window holds just one batch of that probe. It is then neither in `absent_among` nor does it pass `lists_every_channel` (src/match/ways/signs.cpp), so `receivers_choice` does not go by sender.

**Test.** `tests/finds/multicast/receivers_probe_stops.py`.

**Fix.** By [the rule of owed copies](../../owed-copies.md), a copy that leads to no hand-off with a sign of its sender is a repeat, for the blind probe's reason.
