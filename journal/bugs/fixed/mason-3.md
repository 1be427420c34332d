# mason-3: repeated outages of 50 ms are `inconclusive` where the traffic is answered (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. Hidden loss. A mirror that blinks would lack the answers too, and the near tap would show them as strangers.
- **Promise:** P42. One ordinary fault.
- **Shows:** a carrier drops all for 50 ms about every 3 s, on a lane of 1,000 requests a second. Both taps hear BFD at 20 frames a second. Under half of the drops are lost. Before e708dfe7 three quarters or more were.
- **Cause:** the probe lists each silence of 25 ms (`SilenceWatch::may_be_a_flap`), and `excuse_due_in_the_dark` (src/match/fate/loss/pauses.cpp) excuses what was due in it. It does not ask whether the near tap received anything that left the far site meanwhile.

**Test.** `tests/finds/capture/repeated_short_outages_are_loss.py`.

**Fix.** A pause under a second counts only if another is within 2 s. None counts if the tap would have missed 20 of the lane's answers in them, and missed none. `test_brief_outages_are_loss_if_they_are_rare_or_the_answers_stop_too` has both.

**Left.** One-way bursts with one hello a second have pauses of their own, and a cut beside one is still taken for a flap: 152 of 202 losses are found, where all were. A mirror that flaps gives the same frames.
