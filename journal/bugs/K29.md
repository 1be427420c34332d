# K29: An untrue `tap_silent` behind IPsec, in 485 rows

State: a limit.

The project's own mixes found it: mix 3219598. IPsec only makes the rows many.

**Cause.** A tap with 5,000 frames a second had a hole of 5.2 ms by chance, which is just enough for a blink in `probe/seal/silence.cpp`.
The emulator's rate swings by 40% from tick to tick, so such holes come far more often than the steady rate that the test assumes would give.

**Tried.** We measured how far a tap's rate swings between spells of 20 ms, beyond chance, and judged a hole at the low end of that swing. It mends this mix. It does not mend 7703608, where all traffic ebbs at once.
Of 30 runs with a real blink of 5 to 12 ms, swinging traffic and an encrypted way back, 7 then had false loss, where 6 had. Real traffic swings more than the emulator's, so the bar would nearly always be doubled.
A false loss is worse than an untrue reason in one mix of 30,000 ([probes-2](fixed/probes-2.md)), so we took it out.

**Test.** `tests/known/mixes/k29-*`.

**End.** `tap_silent` says that no frame came for so long, which is true here. A blink gives the same captures, and the product takes the blink, since the other choice is false loss.
The test is `test_a_chance_gap_and_a_tap_that_blinks_give_the_same_captures`. The checker still counts such a reason as untrue.
