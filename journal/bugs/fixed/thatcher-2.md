# thatcher-2: a carrier's copies that its flapping mirror misses are lost

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss, billed to a carrier. 0.7.0 does the same, and so does a cluster.
- **Promise:** P1, P49, P58. One ordinary fault.
- **Shows:** a one-way feed is sent over Blue and Red at once. Blue's far mirror flaps, 0.6 s on and 0.6 s off. Every copy arrives, but 2,407 of Blue's 6,021 are lost. With no Red they are unknown.
- **Cause:** `excuse_due_in_the_dark` (src/match/fate/loss/pauses.cpp) asks the ledger which packets were sent into a pause. A ledger has a packet as matched while one copy arrives, so none was.

**Test.** `tests/finds/capture/flapping_mirror_and_copies.py`.

**Fix.** A copied packet that only other taps saw counts as sent into the pause, at the delay of the copies that this tap did see. A pause excuses no other carrier's copy. `tests/system/test_resting_taps.py` has that, and an outage of one carrier that must stay loss.
