# assayer-2: a carrier that fails one way delivers the other carrier's copies

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** high. Hidden loss, false deliveries and false delays in final rows, after one ordinary fault.
- **Promise:** P42, P58, P69.
- **Shows:** a feed goes over Red and Blue, on named circuits, and its answers come back by Red. Red then drops the whole feed. Of 1,500 packets, its `wan` rows have 741 sent, all delivered and timed at Blue's 30 ms, with no loss and no reason. Blue's rows lack those 741. If Red drops only that flow and carries others, 50 of about 1,000 drops are lost, and the rest are Blue's `duplicates`.
- **Cause:** the last line of `Carriers::weigh` (src/match/fate/twins/carriers.cpp) takes the taps to overlap if both carriers are `working`, and any flow in either direction makes Red so. It heeds neither the circuits nor the earlier seconds, in which the copies arrived apart.

**Fix.** A carrier now counts as working only if it delivers in the path's own direction. Red's rows have no false delivery or delay: 400 drops are lost and 1,100 are `repeats` (`test_a_carrier_that_fails_one_way_delivers_none_of_the_others_copies`).

**Test.** `tests/finds/copies/carrier_fails_one_way.py`.

**End.** If Red carried other flows that way, or a hub was on both carriers, the copies were still Blue's `duplicates`. They are now Red's `repeats`: `test_carriers_copies.py`.
After 6 s the batches are those of a tap that sees the other's frames, so no more can be said. The script demanded loss, and now accepts repeats.
