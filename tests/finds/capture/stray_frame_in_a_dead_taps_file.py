#!/usr/bin/python3 -B
# bug: miller-14
"""The far tap is dead for 32 s, and then works. At 2.5 s it gets one flooded frame between two hosts of its own
site. Every packet arrives, and nearly 30 s of them are called lost. --control: no stray frame. --live: a
cluster."""
from rig.fragments_and_esp import rig


def body():
    n = rig.Net(seconds=34)
    n.background("a-h1 b-h1")
    n.frames["b-h1"] = [one for one in n.frames["b-h1"] if one[0] > 32]
    if not rig.CONTROL:
        n.see("b-h1", 2.5, rig.udp("10.2.0.5", "10.2.0.6", 40000, 5000, bytes(50)))
    got = rig.total(n.rows())
    assert got["delivered"] > 100
    return got["lost"], f"none was lost; wan says {got}"


rig.main(body)
