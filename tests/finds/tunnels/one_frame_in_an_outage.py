#!/usr/bin/python3 -B
# bug: mason-1
"""The far tap has one ESP frame every 10 s between the sites' addresses, which the near tap lacks. The lane has
outages of 0.6 s, and half of their packets are `inconclusive`. --control: no such frames."""
from rig.steady_lanes import CONTROL, Net, carry, encrypted, main, to_b


def body():
    n, dropped = Net(seconds=36), 0
    n.background("b-h1 a-h1", pps=50)
    for k, t in enumerate(n.times(300)):
        is_down = t > 10 and t % 5 < 0.6
        dropped += is_down
        packet = "10.1.0.10", "10.2.0.10", 20000 + k % 5, 5000, n.random.randbytes(64)
        carry(n, t, "a-h1" if is_down else "a-h1 b-h1", *packet, ident=k)
    for t in () if CONTROL else range(1, 36, 10):
        n.see("b-h1", t, encrypted(n, "10.1.9.1", "10.2.9.1"))
    got = to_b(n)
    # The manual allows a frame 16 packets at most.
    return got["lost"] < dropped - 4 * 16, f"{dropped} were dropped; wan says {got}"


main(body)
