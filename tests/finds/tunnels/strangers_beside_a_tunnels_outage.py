#!/usr/bin/python3 -B
# bug: chandler-1, slow
"""A path is one IPsec tunnel between the sites' own addresses, and is out for 14 s. Two datagrams a second reach the
far site by an untapped way. They hide half of the loss. --sampled: at 1 in 16, beside traffic that crosses.
--control: no such datagrams."""
import sys

from rig.two_interfaces import CONTROL, Net, encrypted, main, total, udp


def body():
    sampled = "--sampled" in sys.argv
    n = Net(seconds=20, one_in=16 if sampled else 1)
    if sampled:
        n.background("a-h1 b-h1", pps=2000)
    for t in n.times(2000 if sampled else 200):
        frame = encrypted(n, "10.1.0.1", "10.2.0.1")
        n.see("a-h1", t, frame)
        if not 4 < t < 18:
            n.see("b-h1", t + 0.01, frame)
    for k, t in enumerate([] if CONTROL else n.times(8 if sampled else 2)):
        n.see("b-h1", t, udp("10.1.7.7", "10.2.7.7", 999, 514, n.random.randbytes(40), ident=k))
    got = total(n.rows())
    assert got["lost"] + got["unknown"] > 1500
    return got["unknown"] > 0.05 * got["lost"], f"all that is not delivered was dropped; wan says {got}"


main(body)
