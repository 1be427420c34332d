# K92: The named cases ran 5 seeds for 0.5.0, where 0.4.0 ran 20. `leaky-mirror`'s failing seeds are 27 and 33. The emulator mis-hashes mix 3224767, and has no real TCP

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. The named cases ran 5 seeds for 0.5.0, where 0.4.0 ran 20. `leaky-mirror`'s failing seeds are 27 and 33. The emulator mis-hashes mix 3224767, and has no real TCP.

No fix has been tried since.
