# wires-7: A GRE keepalive's answer was timed from its ride inside the keepalive

State: fixed.

Found by a model tester. It gave 22 ms ± 22 µs for a true 20, and a duplicate.

**Fix.** GRE that holds GRE with its own addresses reversed is not opened.

**Test.** `BlindSpots.ATunnelOnThePathIsNoMirrorForItsRoutersOwnTalk`.
