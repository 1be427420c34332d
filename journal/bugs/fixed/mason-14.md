# mason-14: bursts on one of a probe's interfaces hide the loss of a lane on another (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to high. Hidden loss in plain use of several interfaces.
- **Promise:** P42, P260.
- **Shows:** the far probe has two interfaces. The lane is on the first, and loses a fifth of 500 packets a second. The second has unrelated bursts, 0.3 s on and 0.3 s off. Of 1,000 drops 441 are lost, and the rest `inconclusive`. Before e708dfe7 all were lost.
- **Cause:** the probe lists one interface's pauses as the tap's. `Darkness::sent_into` (src/match/fate/loss/pauses.cpp) then asks only for six missing packets in a pause, though the lane, and the very same flows, go on arriving throughout it.

**Test.** `tests/finds/capture/bursts_on_another_interface.py`.

**Fix.** A pause excuses no packet of a flow that arrives in the middle of it.

Flows too short to show that were still excused, since a pause does not name its interface. So pauses in which the lane goes on arriving now excuse nothing, unless it lacks more in them than at other times, as beside a flapping member of a bundle.
`tests/system/test_captured_interfaces.py` has both. On a lane that loses much anyway, such a member's small share can pass for chance.
