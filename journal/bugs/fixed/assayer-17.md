# assayer-17: copies that leave over 20 ms apart count as one packet, and hide a carrier's loss

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to high. Hidden loss and false delays, from a queue in the source's router.
- **Promise:** P42, P58, P69.
- **Shows:** a one-way feed goes over Red and Blue, on named circuits. Blue's copies wait 50 ms before its tap. Red drops 100 of 1,000, and all are delivered, at up to 80 ms where Red takes 10. Blue has no rows. With answers over both carriers the rows are right. Through two hubs, a wait of only 3 ms turns a leg's loss into `tap_missed_packets`.
- **Cause:** `Carriers::vote` (src/match/fate/twins/carriers.cpp) counts only copies that left within `copy_spacing`, so the taps are never shown to be separate, and `split` leaves the packet whole in spite of the circuits. `copies_apart` (src/match/legs/branches.cpp) allows 1 ms.

**Fix.** On named circuits with no hub, copies count apart however far apart they left, if each carrier is seen to bring some.

**Test.** `tests/finds/copies/copies_leave_far_apart.py`.

**End.** Either is now enough: named circuits, or no hub. `test_a_copy_that_waits_50_ms_at_the_source_hides_no_loss` has both.
