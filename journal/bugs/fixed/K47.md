# K47: A bound was broken at a probe with no clock source, among identical packets

State: fixed.

**Found** in the project's own runs, up to 0.5.0: one variation beyond its bound, at a probe placed 3 s off. That run was never kept, so we cannot show that it had this cause.

**How it showed again.** With 90% of packets identical, seed 21 of the simulation's `split` mode had delays outside their bound. So had 5 of 80 emulated networks with free clocks, many twins and a tap that drops half its frames.

**Cause.** A packet that left once and arrived twice gave the solver its first arrival, as for a copy. But where the tap had missed an earlier twin, that arrival was the twin's, and a limit that no packet had set.
Early limits were dropped only up to a fifth of them.

**Fix.** Such a packet is no witness if its stage was blind within the gap between the two arrivals. None of the 80 is wrong now.

**Wrong guess.** We first spared far taps that repeat on their other lanes. Many twins make every tap look so, and nothing changed.

**Test.** `k47-a-blind-tap-among-twins` in `tests/system/mended_mixes`.
