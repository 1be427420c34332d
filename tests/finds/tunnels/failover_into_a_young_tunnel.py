#!/usr/bin/python3 -B
# bug: miller-1
"""An ESP tunnel to b has run for 5 s with 1,000 frames a second. Then a's lane, of 30 packets a second, fails over
into it, and every packet arrives. All are called lost. --control: the tunnel has no other traffic. --live: a
cluster."""
from rig.fragments_and_esp import esp, rig


def body():
    n = rig.Net(seconds=34)
    n.background("b-h1 a-h1", 30, end=20)
    frames = [] if rig.CONTROL else list(n.times(1000, 15))

    def is_tunnelled(t):
        frames.extend([t + 0.012] * (t > 20))
        return t > 20

    _, tunnelled = n.background("a-h1 b-h1", 30, loss=is_tunnelled)
    for k, t in enumerate(sorted(frames)):
        n.see("b-h1", t, esp(n, k))
    got = rig.total(n.rows())
    assert got["delivered"] > 400
    return got["lost"], f"{tunnelled} arrived in the tunnel, and none was lost; wan says {got}"


rig.main(body)
