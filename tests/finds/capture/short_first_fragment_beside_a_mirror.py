#!/usr/bin/python3 -B
# bug: miller-7
"""A router before both taps cuts datagrams into 24 and 1,456 bytes, and all arrive. The far tap is fed by ERSPAN.
None is delivered. --control: the same frames on a plain port. --live: a cluster."""
import struct

from rig.fragments_and_esp import piece, rig


def body():
    n = rig.Net(seconds=12)
    n.background("b-h1 a-h1")
    n.background("a-h1 b-h1")
    for k, t in enumerate(n.times(100)):
        (packet,) = rig.udp("10.1.0.1", "10.2.0.1", 40000, 7000, n.random.randbytes(1472), ident=k)
        for probe, delay in ("a-h1", 0), ("b-h1", 0.01):
            n.see(probe, t + delay, [piece(packet, 0, 24), piece(packet, 24, 1480)])

    def mirrored(k, frame):
        head = struct.pack("!HHIHHI", 0x1000, 0x88BE, k, 0x1000, 1, 0)
        return rig.ether(*rig.ip("10.2.8.1", "10.2.8.2", 47, head + frame, ident=k))

    if not rig.CONTROL:
        n.frames["b-h1"] = [(t, mirrored(k, frame)) for k, (t, frame) in enumerate(sorted(n.frames["b-h1"]))]
    got = rig.total(n.rows())
    assert got["delivered"] > 1000
    return got["unknown"] or got["lost"], f"all arrived; wan says {got}"


rig.main(body)
