# chandler-2: one frame of a new tunnel hides a whole second's loss of identical packets (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low. Hidden loss of heartbeats and test streams with no IP IDs.
- **Promise:** P42, P50. No fault but the loss.
- **Shows:** a flow of 20 identical datagrams a second is dropped. The far tap sees six ESP frames of other people's in all. They make 151 of 338 losses `inconclusive`. If the datagrams differ 12 are, as before the change. 0.7.0 finds all.
- **Cause:** `Carriage::excuse_some` (src/match/fate/loss/last_guard.cpp) now gives one place to each `group->key`, so that two carriers' copies share one. But all of a flow's twins have one key too.

**Test.** `tests/finds/tunnels/one_new_frame_beside_identical_packets.py`.

**Fix.** Twins at one probe each take a place of their own. The test in CI is in `tests/system/test_tunnel_signs.py`.
