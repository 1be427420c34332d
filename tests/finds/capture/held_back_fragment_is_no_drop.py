#!/usr/bin/python3 -B
# bug: miller-13, slow
"""Live probes and a cluster. The WAN drops 2% of a's packets, and all for 3 s. The far tap also sees 100 lone first
fragments of 24 bytes a second, of a host of a third site. It drops nothing, yet says `capture_drops`, and the loss
is hidden. --control: the fragments have 80 bytes."""
import sys

from rig.fragments_and_esp import piece, rig


def body():
    n = rig.Net(seconds=12)
    n.background("b-h1 a-h1")
    _, lost = n.background("a-h1 b-h1", 300, loss=lambda t: 5 < t < 8 or 0.02)
    for k, t in enumerate(n.times(100)):
        (packet,) = rig.udp("10.3.0.1", "10.2.0.1", 40000, 7000, n.random.randbytes(1472), ident=k)
        n.see("b-h1", t, [piece(packet, 0, 80 if rig.CONTROL else 24)])
    got = rig.total(n.rows())
    assert got["delivered"] > 2000
    return "capture_drops@b-h1" in got["why"], f"{lost} were lost; wan says {got}"


sys.argv.append("--live")
rig.main(body)
