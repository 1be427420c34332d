#!/usr/bin/python3 -B
# bug: porter-2
"""GRE between two sites is fragmented after wrapping, and the WAN drops one second fragment in ten. The far tap is
fed by ERSPAN. Every torn packet is called delivered. --control: the same frames on a plain port. --live: a
cluster."""
import struct

from rig.two_sites import CONTROL, Net, ether, ip, main, total, udp


def body():
    n, lost = Net(seconds=10), 0
    n.background("b-h1 a-h1")
    for k, t in enumerate(n.times(100)):
        (inner,) = udp("10.1.0.1", "10.2.0.1", 40000, 7000, n.random.randbytes(1472), ident=k)
        pieces = ip("10.1.9.1", "10.2.9.1", 47, b"\0\0\x08\0" + inner, ident=k, mtu=1500)
        lost += k % 10 == 0
        n.see("a-h1", t, pieces)
        n.see("b-h1", t + 0.01, pieces[:1] if k % 10 == 0 else pieces)
    if not CONTROL:
        n.frames["b-h1"] = [
            (
                t,
                ether(
                    *ip(
                        "10.2.8.1",
                        "10.2.8.2",
                        47,
                        struct.pack("!HHIHHI", 0x1000, 0x88BE, k, 0x1000, 1, 0) + frame,
                        ident=k,
                    )
                ),
            )
            for k, (t, frame) in enumerate(sorted(n.frames["b-h1"]))
        ]
    got = total(n.rows())
    assert got["sent"] > 900
    return got["delivered"] > k + 1 - lost, f"{lost} of {k + 1} were lost; wan says {got}"


main(body)
