# K29: An untrue `tap_silent` behind IPsec, in 485 rows

State: open.

The project's own mixes found it: mix 3219598. IPsec only makes the rows many.

**Cause.** A tap with 5,000 frames a second had a hole of 5.2 ms by chance, which is just enough for a blink in `probe/seal/silence.cpp`.
The emulator's rate swings by 40% from tick to tick, so such holes come far more often than the steady rate that the test assumes would give.

**Not changed.** A higher bar would let a mirror's short flaps read as loss ([probes-2](probes-2.md)), which is worse than an untrue reason.

**Test.** `tests/known/mixes/k29-*`.
