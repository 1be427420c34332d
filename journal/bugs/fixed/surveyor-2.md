# surveyor-2: while the faster carrier's far tap is blind, `end_to_end` gives the slower copy's delay

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. A delay lies 30 ms outside a bound of 12 µs, with no reason in the row. 0.7.0 does the same.
- **Promise:** P58, P69. One ordinary fault.
- **Shows:** every packet is sent over Blue, in 10 ms, and Red, in 40 ms, to a site with no edge. Once Blue's far tap has stopped, `end_to_end` says 40 ms for as long as that lasts, though the first arrival still takes 10.
- **Cause:** `flows_that_may_arrive_twice` (src/match/fate/follow.cpp) goes only by packets that were seen to arrive twice in the window. That the source's hand-offs saw each one leave towards the blind tap as well is not heeded.

**Test.** `tests/finds/copies/faster_carriers_far_tap_is_blind.py`.

**Fix.** A packet that left by more carriers than it was seen to come by has no delay in `end_to_end` while another far tap is blind. It is still delivered.

**Cost.** While a far tap is blind, such rows also wait for the source's hand-offs.
