# wires-6: A WAN's numbered GRE passed for a mirror, and its loss was hidden

State: fixed.

Found by a model tester. One BGP packet or keepalive in the tunnel was enough.

**Fix.** Nobody answers a mirror, so GRE in which packets also come back is a tunnel. Keepalives are no longer opened ([wires-7](wires-7.md)).

A tap that sees only one direction of such a tunnel was mended as [B87](B87.md).

**Test.** `BlindSpots.ATunnelOnThePathIsNoMirrorForItsRoutersOwnTalk`.
