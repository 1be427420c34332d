# mason-13: a packet sent over two circuits is lost in `end_to_end` while the delivering one's far tap is blind

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss. 0.7.0 does the same, and so does a cluster.
- **Promise:** P1, P58. One ordinary fault.
- **Shows:** a site with no edge tap sends each packet over two named circuits. Blue drops a tenth, and Red delivers all. While Red's far tap is blind, all 51 of Blue's drops are lost in `end_to_end`. With an edge tap at the source, or no `circuit` names, they are unknown.
- **Cause:** `Suspects::excuse` (src/match/fate/loss/loss.cpp) heeds only blindness within `reach_of` the first sighting's probe, though another copy left by another hand-off. It is the mistake of porter-1, for copies.

**Test.** `tests/finds/copies/delivering_circuits_far_tap_is_blind.py`.

**Fix.** In `end_to_end`, blindness counts within reach of any probe that saw the packet leave.
