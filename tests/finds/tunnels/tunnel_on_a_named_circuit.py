#!/usr/bin/python3 -B
# bug: porter-10
"""Site a has an edge and two named circuits; b has only hand-offs. One flow takes Red, inside ESP between outside
addresses (--nat: behind an undeclared NAT). All taps are healthy and nothing is lost, but `end_to_end` loses the
whole flow. --control: no `circuit` names. --live: a cluster."""
import struct
import sys

from rig.two_sites import CONTROL, Net, ip, main, total, udp


def body():
    names = {"a-h1": "Blue", "b-h1": "Blue", "a-h2": "Red", "b-h2": "Red"}
    n = Net("a-e1 a-h1 a-h2 b-h1 b-h2", seconds=10, carriers=names, circuits={} if CONTROL else names)
    n.background("b-h1 a-h1 a-e1")
    n.background("a-e1 a-h1 b-h1")
    for k, t in enumerate(n.times(50)):
        data = n.random.randbytes(100)
        outside = (
            udp("192.0.2.1", "10.2.0.1", 40000, 7000, data, ident=k)
            if "--nat" in sys.argv
            else ip("192.0.2.1", "192.0.2.2", 50, struct.pack("!II", 4096, k) + n.random.randbytes(160), ident=k)
        )
        n.see("a-e1", t, udp("10.1.0.1", "10.2.0.1", 40000, 7000, data, ident=k))
        n.see("a-h2", t + 1e-4, outside)
        n.see("b-h2", t + 0.01, outside)
    got = total(n.rows(), "end_to_end", flow=lambda f: f["dst_port"] == 7000)
    assert got["sent"] > 400
    return got["lost"], f"none was lost; end_to_end says {got}"


main(body)
