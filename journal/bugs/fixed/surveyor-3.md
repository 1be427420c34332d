# surveyor-3: packets that outlast the loss wait are unknown while another circuit's tap is blind (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low. Hidden loss, with a reason that names a tap which the packets could not reach. A regression since 0.7.0, from the fix of [porter-1](porter-1.md).
- **Promise:** P46, P47, P189. One ordinary fault.
- **Shows:** a queue on Blue holds 600 packets for longer than the loss wait, while Red's far probe is off. The circuits are named. 30 are lost, and 570 `not_capturing`. 0.7.0 has all 600 lost.
- **Cause:** `came_in_part` in `Suspects::excuse` (src/match/fate/loss/loss.cpp) holds for any missing packet that the far stage saw in the window. That includes a whole one that came late.

**Test.** `tests/finds/capture/late_packets_beside_a_blind_circuit.py`.

**Fix.** A datagram came in part only if some of it came within the loss wait.
