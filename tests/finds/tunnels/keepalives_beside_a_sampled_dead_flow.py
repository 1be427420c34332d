#!/usr/bin/python3 -B
# bug: chandler-12, slow, open
"""At 1 in 16, a flow of 100 datagrams a second is dropped while others cross. The far tap alone has an ESP frame
between the sites' addresses every 3 s, and those hide much of the loss. --control: no such frames."""
from rig.two_interfaces import CONTROL, Net, encrypted, main, total


def body():
    n = Net(seconds=60, one_in=16)
    n.background("a-h1 b-h1", pps=300)
    n.background("a-h1 b-h1", pps=100, port=600, loss=lambda t: t > 5)
    for t in () if CONTROL else range(0, 60, 3):
        n.see("b-h1", t + 0.3, encrypted(n, "10.1.9.1", "10.2.9.1"))
    got = total(n.rows())
    assert got["lost"] + got["unknown"] > 250
    # The manual allows a frame 16 packets at most, which is one sample.
    return got["unknown"] > 30, f"all that is not delivered was dropped, beside 20 frames; wan says {got}"


main(body)
