#!/usr/bin/python3 -B
# bug: mason-10
"""A new outside tunnel has 400 frames a second of other traffic, and 5 from 18 s on. The lane goes down at 15 s, and
fails over into that tunnel at 33 s. Its delivered packets stay lost. --control: the tunnel was never busy."""
from itertools import chain

from rig.steady_lanes import CONTROL, Net, carry, encrypted, main, total

ENDS = "203.0.113.1", "198.51.100.2"


def body():
    n = Net(seconds=52)
    for k, t in enumerate(n.times(200)):
        packet = "10.1.0.10", "10.2.0.10", 20000 + k % 20, 5000, n.random.randbytes(64)
        carry(n, t, "a-h1 b-h1" if t < 15 else "a-h1", *packet, ident=k)
        if t > 33:
            n.see("b-h1", t + 0.03, encrypted(n, *ENDS))
    for t in chain(n.times(5 if CONTROL else 400, 10, 18), n.times(5, 18)):
        n.see("b-h1", t, encrypted(n, *ENDS))
    got = total([row for row in n.rows() if row["time"] - n.t0 > 33])
    assert got["sent"] > 3000
    return got["lost"], f"after the failover none was dropped; wan says {got}"


main(body)
