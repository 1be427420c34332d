# mason-3: repeated outages of 50 ms are `inconclusive` where the traffic is answered (REGRESSION)

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** medium. Hidden loss. A mirror that blinks would lack the answers too, and the near tap would show them as strangers.
- **Promise:** P42. One ordinary fault.
- **Shows:** a carrier drops all for 50 ms about every 3 s, on a lane of 1,000 requests a second. Both taps hear BFD at 20 frames a second. Under half of the drops are lost. Before e708dfe7 all were.
- **Cause:** the probe lists each silence of 25 ms (`SilenceWatch::may_be_a_flap`), and `excuse_due_in_the_dark` (src/match/fate/loss/pauses.cpp) excuses what was due in it. It does not ask whether the near tap received anything that left the far site meanwhile.

**Test.** `tests/finds/mason/mason-3.py`.
