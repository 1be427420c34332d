#!/usr/bin/python3 -B
# bug: miller-6
"""A subnet of b has moved behind an untapped way. It gets all of a's stream, and sends a receiver's report every 5
s, which a's tap sees. That tap is dark once, for 0.5 s, says so, and misses one report. Two seconds of the stream
are called lost. --control: the tap is never dark. --live: a cluster."""
from rig.fragments_and_esp import rig


def body():
    n = rig.Net(seconds=40)
    n.background("a-h1 b-h1")
    n.background("b-h1 a-h1")
    for k, t in enumerate(n.times(100)):
        n.see("a-h1", t, rig.udp("10.1.3.3", "10.2.7.2", 42000, 5004, n.random.randbytes(100), ident=k))
    for k in range(8):
        n.see("a-h1", k * 5 + 0.2, rig.udp("10.2.7.2", "10.1.3.3", 5004, 42000, n.random.randbytes(100), ident=k))
    n.frames["a-h1"] = [one for one in n.frames["a-h1"] if rig.CONTROL or not 14.9 < one[0] < 15.4]
    got = rig.total(n.rows())
    assert got["delivered"] > 3000
    return got["lost"], f"none was lost; wan says {got}"


rig.main(body)
