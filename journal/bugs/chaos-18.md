# chaos-18: a collector that was paused or cut off shows a dead probe as `ok` for a few seconds

State: open.

A model developer's run of `tests/finds/chaos/load.py --plan chaos` found it. Seed 48606 with six collectors had one such answer.

- **Severity:** low. It takes two faults, and touches only the status.
- **Promise:** P114.
- **Shows:** a probe had been dead for 6.3 s. A collector that had just been cut off gave its silence as 4.3 s, and its state as `ok`. After a pause of 7 s, one gave 7 s of silence as 1.2 s.
- **Cause:** a digest says how long ago its sender heard each probe, and `Roll::merge` counts that back from the digest's arrival. One that waited in a connection makes the silence shorter by that wait.

**Why it stays.** It was found too late for a tested fix. A digest would have to carry the time at which it was sent.

**Test.** `test_chaos_18_word_of_a_probe_that_was_held_up_does_not_shorten_its_silence`, in `tests/known/test_readers_left.py`, is expected to fail.
