# K92: The named cases ran few seeds, and the emulator mis-hashed mix 3224767

State: open.

Recorded from the project's own runs and reading, up to 0.5.0.

**Fixed.** The emulator took every sliced tap to see IPv6, but behind a tunnel none does, and `analyze` then hashes more bytes.
The test is `tests/system/mended_mixes/a-sliced-tap-sees-only-a-tunnel.toml`.

At fa0f9ea none of 592 runs of the named cases failed, with 4 seeds each. Twenty seeds were not run.

**Open.** `leaky-mirror` has false loss at seeds 27 and 33, which is [K17](K17.md): `test_k17_a_leaky_mirror_gives_a_thin_lane_no_false_loss`. The emulator has no real TCP.
