#!/usr/bin/python3 -B
# bug: miller-2
"""The WAN drops 4% of 200 one-packet flows a second, sampled at 1 in 16. Five outside hosts each send b one ESP
frame in 10 s, as idle VPN peers or scanners do. Most of the loss is hidden. --all: 1 in 1, and 1% loss. --control:
no ESP. --live: a cluster. The tunnels are declared unrelated, or each frame could hold any packet in its wait."""
import sys

from rig.fragments_and_esp import esp, rig


def body():
    one_in, share = (1, 0.01) if "--all" in sys.argv else (16, 0.04)
    n = rig.Net(seconds=40, one_in=one_in, matching='outside_tunnels = "unrelated"')
    n.background("b-h1 a-h1")
    for k, t in enumerate(n.times(200)):
        packet = rig.udp("10.1.0.1", "10.2.0.1", 10000 + k, 53, n.random.randbytes(60), ident=k)
        n.see("a-h1", t, packet)
        if n.random.random() >= share:
            n.see("b-h1", t + 0.01, packet)
    for k, t in enumerate([] if rig.CONTROL else n.times(0.5)):
        n.see("b-h1", t, esp(n, k, f"203.0.113.{k % 5 + 1}"))
    got = rig.total(n.rows())
    assert got["lost"] + got["unknown"] > 10
    return got["unknown"] > 2, f"about 20 ESP frames came in all; wan says {got}"


rig.main(body)
