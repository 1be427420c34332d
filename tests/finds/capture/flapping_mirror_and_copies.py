#!/usr/bin/python3 -B
# bug: thatcher-2, slow
"""A one-way feed is sent over two circuits at once. Blue's far mirror flaps, 0.6 s on and 0.6 s off. Nothing is
dropped, and what it misses is lost on Blue. --control: the feed takes only Blue. --live: a cluster."""
from rig.flapping_taps import CONTROL, datagram, flap, main, total, two_circuits


def body():
    n = two_circuits(seconds=12)
    for k, t in enumerate(n.times(500)):
        packet = datagram(n, k, k % 3)
        for hand in (1,) if CONTROL else (1, 2):
            n.see(f"a-h{hand}", t, packet)
            n.see(f"b-h{hand}", t + 0.01 * hand, packet)
    flap(n, "b-h1", 0.6, 0.6)
    got = total([row for row in n.rows() if row["from"] == "a-h1"])
    assert got["delivered"] > 2000
    return got["lost"], f"every copy arrived; Blue's wan says {got}"


main(body)
