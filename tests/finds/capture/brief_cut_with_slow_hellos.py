#!/usr/bin/python3 -B
# bug: miller-4
"""The WAN drops everything for 1 s, and the answers stop with it. The far tap is healthy, and hears a BFD frame
every 350 ms throughout. Two thirds of the loss are hidden. --control: a BFD frame every 50 ms. --live: a
cluster."""
from rig.fragments_and_esp import rig


def body():
    n = rig.Net(seconds=20)
    n.frames["b-h1"] = n.frames["b-h1"][:: 1 if rig.CONTROL else 7]
    _, lost = n.background("a-h1 b-h1", 200, loss=lambda t: 10.13 < t < 11.13)
    n.background("b-h1 a-h1", end=10.14)
    n.background("b-h1 a-h1", start=11.14)
    got = rig.total(n.rows())
    assert got["delivered"] > 3000
    return got["lost"] < 0.99 * lost, f"{lost} were lost; wan says {got}"


rig.main(body)
