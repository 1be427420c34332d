#!/usr/bin/python3 -B
# bug: thatcher-1, slow
"""A one-way feed is balanced over two circuits, packet by packet. Blue's far mirror flaps, 0.6 s on and 0.6 s off.
Nothing is dropped, and what it misses is lost. --control: balanced by flow. --live: a cluster."""
from rig.flapping_taps import CONTROL, datagram, flap, main, total, two_circuits


def body():
    n = two_circuits(seconds=12)
    for k, t in enumerate(n.times(1000)):
        hand, packet = 1 + k % 2, datagram(n, k, k % (2 if CONTROL else 3))
        n.see(f"a-h{hand}", t, packet)
        n.see(f"b-h{hand}", t + 0.01, packet)
    flap(n, "b-h1", 0.6, 0.6)
    got = total(n.rows())
    assert got["delivered"] > 8000
    return got["lost"], f"every packet arrived; wan says {got}"


main(body)
