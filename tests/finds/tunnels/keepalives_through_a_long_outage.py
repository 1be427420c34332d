#!/usr/bin/python3 -B
# bug: chandler-10, slow
"""The far tap has one ESP frame every 2 s between the sites' addresses, which the near tap lacks. The lane is out for
16 s, and all but the first 3 s and the last 2 are `inconclusive`. --control: no such frames."""
from rig.two_interfaces import CONTROL, Net, encrypted, main, total


def body():
    n = Net(seconds=30)
    _, dropped = n.background("a-h1 b-h1", pps=100, loss=lambda t: 8 < t < 24)
    n.background("b-h1 a-h1", pps=50)
    for t in () if CONTROL else range(0, 30, 2):
        n.see("b-h1", t + 0.3, encrypted(n, "10.1.9.1", "10.2.9.1"))
    got = total(n.rows())
    # The manual allows a frame 16 packets at most.
    return got["lost"] < dropped - 9 * 16, f"{dropped} were dropped; wan says {got}"


main(body)
