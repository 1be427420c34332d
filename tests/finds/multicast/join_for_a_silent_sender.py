#!/usr/bin/python3 -B
# bug: sawyer-9
"""Site b has joined a group's main sender by name on Red, and a standby sender, which is silent, on Blue. Site c takes
the group by Blue. Nothing is dropped, and c's copies are lost on b's path by Blue. --control: the standby sends too.
--live: a cluster."""
from rig.group_through_a_hub import ANY, CONTROL, FIRST, SECOND, at_b, main, named, network, pim, send


def body():
    n = network()
    pim(n, "c-h1", -1.5, [ANY])
    pim(n, "b-h2", -1.5, [named(FIRST)])
    pim(n, "b-h1", -1.5, [named(SECOND)])
    send(n, FIRST, lambda t: "c-h1 b-h2")
    if CONTROL:
        send(n, SECOND, lambda t: "c-h1 b-h1")
    for way in "a-h1 b-h1", "b-h1 a-h1", "a-h2 b-h2", "b-h2 a-h2":
        n.background(way, pps=15, hops=3)
    got = at_b(n.rows(), "wan")
    assert got["delivered"] > 1200
    return got["lost"], f"none was dropped; wan says {got}"


main(body)
