#!/usr/bin/python3 -B
# bug: porter-8
"""A WAN router cuts full-size packets so that the small fragment, of 24 bytes, comes first. All bytes arrive, under
another digest, and the healthy near tap was blamed for missing them. They may be unknown where they arrive, and so may
the flow's real loss of 2%. --control: the large fragment comes first. --live: a cluster."""
import struct

from rig.two_sites import CONTROL, Net, checksum, main, total, udp


def piece(packet, begin, end):
    head = (
        packet[:2]
        + struct.pack("!H", 20 + end - begin)
        + packet[4:6]
        + struct.pack("!H", begin // 8 | (begin == 0) << 13)
        + packet[8:10]
        + b"\0\0"
        + packet[12:20]
    )
    return head[:10] + struct.pack("!H", checksum(head)) + head[12:] + packet[20 + begin : 20 + end]


def body():
    n, cut = Net(one_in=16), 1456 if CONTROL else 24
    n.background("b-h1 a-h1")
    for k, t in enumerate(n.times(500)):
        (packet,) = udp(
            "10.1.0.1", "10.2.0.1", 40000, 7000, n.random.randbytes(1472 if n.random.random() < 0.3 else 300), ident=k
        )
        n.see("a-h1", t, [packet])
        if n.random.random() > 0.02:
            n.see(
                "b-h1", t + 0.01, [piece(packet, 0, cut), piece(packet, cut, 1480)] if len(packet) > 1476 else [packet]
            )
    got = total(n.rows())
    assert got["sent"] > 400
    is_untrue = set(got["why"]) - {"inconclusive@b-h1"} or got["lost"] > got["sent"] / 20
    # Three datagrams in ten are cut, and no other that arrives may be unknown.
    hides_too_much = got["unknown"] > got["sent"] * (0.01 if CONTROL else 0.35)
    return is_untrue or hides_too_much, f"2% were lost, and both taps are healthy; wan says {got}"


main(body)
