# thatcher-1: what a flapping mirror misses is lost if the flow is sprayed over two circuits (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss. Before the fixes for pauses and mason-14 there were 305 false losses, and now there are 2,407, as in 0.7.0. A cluster does the same.
- **Promise:** P1, P49. One ordinary fault.
- **Shows:** a one-way feed is balanced packet by packet over two named circuits. Blue's far mirror flaps, 0.6 s on and 0.6 s off. Nothing is dropped, but 2,407 of Blue's 6,000 packets are lost. Balanced by flow, they are unknown.
- **Cause:** `Darkness::arrives_throughout` (src/match/fate/loss/pauses.cpp) takes any match of the flow in the middle of a pause as proof that the tap saw it then. Those matches are the other tap's.

**Test.** `tests/finds/capture/flapping_mirror_and_a_sprayed_flow.py`.

**Fix.** The rule reads when that very tap saw the flow (`TapsView`), and not the ledger's matches. The test in CI is in `tests/system/test_resting_taps.py`.

**Why the checks missed it.** Every test of a flapping mirror had one far tap and one delay.
