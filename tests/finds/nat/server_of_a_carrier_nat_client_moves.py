#!/usr/bin/python3 -B
# bug: plumb-3
"""A subnet moves to an untapped way and answers, but a client behind a carrier's NAT stays. A one-way flow is lost.
--control: no such client."""
from rig.pings import A, B, bg, fates, g, oneway
from rig.sampled_sites import CONTROL, World, ip, main, network


def case(c):
    w = World(24)
    bg(w, 300)
    bg(w, 400, (ip("10.1.3.3"), ip("10.2.0.10"), 4001, 7000), None, g)
    if not CONTROL:
        bg(w, 200, (A, B, 4009, 6001), (ip("192.0.2.7"), B, 4009, 6001))
    f = (ip("10.1.3.4"), ip("10.2.0.12"), 5, 7005)
    oneway(w, f, f, g)
    k = fates(c, w, network(1))
    return k["lost"], f"nothing was dropped: {dict(k)}"


main(case)
