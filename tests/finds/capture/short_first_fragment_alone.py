#!/usr/bin/python3 -B
# bug: miller-3
"""A router before both taps cuts datagrams into 24 and 1,456 bytes. The WAN drops 2% of all frames. A datagram that
loses its second piece is unknown. --copies: the WAN loses no piece but repeats some first ones, and a healthy tap
is blamed. --late: second pieces take 25 ms longer. --control: the large piece comes first. --live: a cluster."""
import sys

from rig.fragments_and_esp import piece, rig


def body():
    n, cut = rig.Net(seconds=12), 1456 if rig.CONTROL else 24
    n.background("b-h1 a-h1")
    _, lost = n.background("a-h1 b-h1", 300, loss=0.02)
    for k, t in enumerate(n.times(100)):
        (packet,) = rig.udp("10.1.0.1", "10.2.0.1", 40000, 7000, n.random.randbytes(1472), ident=k)
        pieces = [piece(packet, 0, cut), piece(packet, cut, 1480)]
        n.see("a-h1", t, pieces)
        if "--copies" in sys.argv:
            pieces += pieces[: k % 20 == 0]
        elif "--late" in sys.argv:
            n.see("b-h1", t + 0.035, [pieces.pop()])
        else:
            pieces = [one for one in pieces if n.random.random() > 0.02]
            lost += len(pieces) < 2
        n.see("b-h1", t + 0.01, pieces)
    got = rig.total(n.rows())
    assert got["delivered"] > 3000
    return got["unknown"] or "tap_missed_packets@a-h1" in got["why"], f"{lost} were lost; wan says {got}"


rig.main(body)
