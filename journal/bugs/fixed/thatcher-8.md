# thatcher-8: while a source's hand-off is off, `end_to_end` and `egress` time the wrong copy

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. Delays lie 4 ms outside a bound of 12 µs, with no reason in the row. 0.7.0 does the same, and so does a cluster.
- **Promise:** P58, P69. One ordinary fault.
- **Shows:** every packet takes Red, in 10 ms, and Blue, in 40 ms after 4 ms in the source's router. While Red's near probe is off, `end_to_end` from the hand-offs says 6 ms, which is from Blue's departure to Red's arrival. No packet takes under 10. With an edge, `egress` says 4.1 ms, though the first copy still leaves after 0.1.
- **Cause:** `doubt_unseen_copies` and `lacks_a_copy` (src/match/fate/follow.cpp) cover a blind first stage only in `ingress`, and a blind far one only in `end_to_end` to hand-offs. A silent tap is caught by the rules for twins, but those pass over a probe that is off for the whole window (`cuts_in`). The `egress` case is that of surveyor-2.

**Fix.** While a source's hand-off is blind, a flow that comes by more carriers than it was seen to leave by has no delay in those two segments (src/match/fate/unseen_departures.h). Its packets are still delivered.

**Cost.** Meanwhile those rows wait for the far site's hand-offs, if both sites have several.

**Tests.** `tests/system/test_copies_beside_blind_taps.py`, and `tests/finds/copies/source_hand_off_is_off.py`, also with `--egress`.
