#!/usr/bin/python3 -B
# bug: chandler-2, slow
"""A flow of 20 identical datagrams a second is dropped from its third second on. Every 3 s the far tap sees one ESP
frame of some new VPN user. Each frame hides 25 losses. --control: the datagrams differ."""
from rig.two_interfaces import CONTROL, Net, encrypted, main, total, udp


def body():
    n, dropped = Net(seconds=20), 0
    n.background("a-h1 b-h1", pps=200)
    for k, t in enumerate(n.times(20)):
        beat = udp("10.1.0.11", "10.2.0.11", 6000, 6000, b"alive %14d" % (k * CONTROL))
        n.see("a-h1", t, beat)
        dropped += t > 3
        if t <= 3:
            n.see("b-h1", t + 0.01, beat)
    for t in range(4, 20, 3):
        n.see("b-h1", t + 0.3, encrypted(n, f"198.51.100.{t}", "203.0.113.9"))
    got = total(n.rows())
    return got["lost"] < 0.9 * dropped, f"{dropped} were dropped beside 6 frames; wan says {got}"


main(body)
