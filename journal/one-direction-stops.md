# A blink, or one direction that stops

**Problem.** When the demo's traffic ended inside a burst of loss, a healthy tap was called `tap_silent`. Its outbound frames had stopped, the burst left a hole of 10 ms,
and the inbound frames still in flight then came at half the old rate, which passed for "as before". In one run that hid 230 of a path's 374 losses.

**Chosen.** A hole that counts because both directions lack frames now needs a sample in each direction afterwards. It is dismissed once one has had none
in the time that 20 would take. It stands if the tap goes dark again meanwhile, or if that time is over 1 s.

**Not built.** Looking only as long as the hole lasted is simpler. But at 1 in 16, twelve frames have no sample 46% of the time, so true blinks would read as loss.

**Result.** Of 26 ending times from 9.30 to 9.80 s (`emulate captures --scenario demo --sites 2`), two gave `tap_silent` before, and none after.
`blinking-taps` has no wrong row in 16 runs.
