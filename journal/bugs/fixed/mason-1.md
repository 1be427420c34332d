# mason-1: one frame of a tunnel hides a whole second of an outage (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. Hidden loss.
- **Promise:** P42, P50. One ordinary fault.
- **Shows:** the far tap alone has an ESP frame between the sites' addresses every 10 s. Half of the packets of six 0.6 s outages are `inconclusive`. Before 4da4b54f all were lost. With a frame every 2 s, a dead flow has 652 of 1,559 lost, and had 1,544.
- **Cause:** for the lane's own tunnel, `Carriage::excuse_all` (src/match/fate/loss/last_guard.cpp) excuses all that was due when any frame came, however few the frames. docs/matching.md still gives four packets for a frame, and says that an outage stands.

**Test.** `tests/finds/tunnels/one_frame_in_an_outage.py`.

**Fix.** Under six frames at a time excuse everything only if no more than 16 packets are missing for each. Otherwise they excuse four each, and spare outages, as before. `test_its_odd_keepalive_hides_no_more_than_a_few_packets` has it.
