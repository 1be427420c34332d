#!/usr/bin/python3 -B
# bug: plumb-2
"""A NAT's public subnet moves to an untapped way and answers. A one-way flow to it is lost. --control: no direct
traffic to the private subnet."""
from rig.pings import A, B, PB, bg, fates, g, oneway
from rig.sampled_sites import CONTROL, World, ip, main, network


def case(c):
    w = World(24)
    bg(w, 300)
    bg(w, 200, (A, PB, 4000, 7000), (A, B, 4000, 7000), g)
    if not CONTROL:
        bg(w, 200, (A, ip("10.2.0.10"), 4001, 6001))
    oneway(w, (ip("10.1.3.3"), ip("198.51.2.2"), 5, 7005), (ip("10.1.3.3"), ip("10.2.0.12"), 5, 7005), g)
    k = fates(c, w, network(1))
    return k["lost"], f"nothing was dropped: {dict(k)}"


main(case)
