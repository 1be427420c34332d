# K92: The named cases ran few seeds, and the emulator mis-hashed mix 3224767

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0.

**Fixed.** The emulator took every sliced tap to see IPv6, but behind a tunnel none does, and `analyze` then hashes more bytes.
The test is `tests/system/mended_mixes/a-sliced-tap-sees-only-a-tunnel.toml`.

**Fixed.** At f0ae018 all the named cases ran with 20 seeds at both rates (`sojourn scenarios`). None of the 2,960 runs has a wrong row. One falls short: at 1 in 16, seed 10 of `strays` leaves one loss unknown, which is [strays-seed](../strays-seed.md).

**Elsewhere.** `leaky-mirror` had false loss at seeds 27 and 33, which is [K17](K17.md). The emulator still has no real TCP.
