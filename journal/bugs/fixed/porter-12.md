# porter-12: as a far tap returns, a WAN's copy is timed as the packet

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P7, P69. One ordinary fault; first seen at live probe restarts.
- **Shows:** the tap declares its blindness, and returns between a packet and its copy. `max` is 25,036 µs within 11.6, where the truth is 10,100 at most.
- **Cause:** `doubt_first_arrivals` (src/match/fate/follow.cpp:93 to 106) needs another copied packet of that flow in the same second. Otherwise only a grossly odd delay is caught: 50 ms was, but not beside a slower flow.

**Fix.** If any packet of the window arrived twice, a flow is also suspected when its first arrivals after a blind spell are far slower than its others. Its packets that were under way then are delivered, but not timed.

**Tried.** With no demand for a copy in the window, a packet that was merely slow lost its delay (`Properties.DistinctPacketsGetWhatASlowMatcherGives`).

**End.** Copies so rare that the window has none were still timed. Now a packet is untimed if it is slower than any usual delay between its probes, and the far tap was blind when it would have come at that one: `Copies.TheOnlyOneIsNotTimedAsItsPacketWhenTheFarTapReturns`.

**Test.** `tests/finds/copies/wan_copy_as_a_far_tap_returns.py`.
