# wires-6: A WAN's numbered GRE passed for a mirror, and its loss was hidden

State: fixed.

Found by a model tester. One BGP packet or keepalive in the tunnel was enough.

**Fix.** Nobody answers a mirror, so GRE in which packets also come back is a tunnel. Keepalives are no longer opened ([wires-7](wires-7.md)).

**Left.** A tap that sees only one direction of such a tunnel, with the routers' talk in it, still takes it for a mirror, and says unknown.

**Test.** `BlindSpots.ATunnelOnThePathIsNoMirrorForItsRoutersOwnTalk`.
