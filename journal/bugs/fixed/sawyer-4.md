# sawyer-4: short flows that outlast the loss wait inside a hub are still in no row of the next leg

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low. It is [thatcher-17](thatcher-17.md) in a variation, and no regression.
- **Promise:** P42. One ordinary fault.
- **Shows:** as thatcher-17, but each flow lasts a second. Of 2,602 packets that enter the second leg, it has 1,204 sent, with no repeats and no reason.
- **Cause:** `Itinerary::leaves_the_source_around` (src/match/legs/itinerary.cpp) asks that the source sent the same flow after the packet left the hub. A flow that ended meanwhile is taken for the hub's own, though the source's address goes on sending.

**Test.** `tests/finds/hubs/short_flows_outlast_the_loss_wait.py`.

**Fix.** `leaves_the_source_around` goes by the sending host.
