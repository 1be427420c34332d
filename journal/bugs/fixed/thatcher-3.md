# thatcher-3: what a flapping mirror misses of a slower flow is lost

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low. False loss in one-way traffic.
- **Promise:** P1, P49. One ordinary fault.
- **Shows:** a third of a lane waits in a bulk queue, and takes 70 ms where the rest takes 10. The far mirror flaps, 0.4 s on and 0.11 s off. Nothing is dropped, but all 697 of the slow flow's packets that it misses are lost. With one delay for all they are unknown.
- **Cause:** `Darkness::arrives_throughout` (src/match/fate/loss/pauses.cpp), from the fix for mason-14, places the pause by the lane's median delay. Packets of a slower flow that left then arrived after the pause, so the flow seems to arrive throughout it.

**Test.** `tests/finds/capture/flapping_mirror_and_a_slower_flow.py`.

**Fix.** As for [thatcher-1](thatcher-1.md): the times are the tap's own, so no delay is needed to place the pause. The test in CI is in `tests/system/test_resting_taps.py`.
