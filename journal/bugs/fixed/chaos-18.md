# chaos-18: a collector that was paused or cut off shows a dead probe as `ok` for a few seconds

State: fixed.

A model developer's run of `tests/rig/load_with_faults.py --plan chaos` found it. Seed 48606 with six collectors had one such answer.

- **Severity:** low. It takes two faults, and touches only the status.
- **Promise:** P114.
- **Shows:** a probe had been dead for 6.3 s. A collector that had just been cut off gave its silence as 4.3 s, and its state as `ok`. After a pause of 7 s, one gave 7 s of silence as 1.2 s.
- **Cause:** a digest says how long ago its sender heard each probe, and `Roll::merge` counts that back from the digest's arrival. One that waited in a connection makes the silence shorter by that wait.

**Why it stays.** It was found too late for a tested fix. A digest would have to carry the time at which it was sent.

**How it ended.** No message changed. The beat before a digest has its sender's time, and the clock vote knows the offset, so the digest's wait follows. The first try went by that beat's own wait alone, and failed 5 of 12 runs: the first message read after a pause can be a digest, whose beat came in time. With the time since that beat as well, 16 of 16 passed. A status that a paused collector had from the probe itself is dated to the pause's start. That was argued and not shown: its case passed before the change too. The tests are in `tests/system/test_probe_silence.py`.
