#!/usr/bin/python3 -B
# bug: sawyer-14
"""Site b takes one sender of a group by Red and another by Blue, and c takes both by Blue. b's probe on Red stops at
4 s. In second 6, c's copies of the first sender are lost on b's path by Blue. --control: no probe stops.
--live: a cluster."""
from rig.group_through_a_hub import ANY, CONTROL, FIRST, SECOND, at_b, main, named, network, pim, send, stop


def body():
    n = network(seconds=14)
    pim(n, "c-h1", -1.5, [ANY])
    pim(n, "b-h2", -1.5, [named(FIRST)])
    pim(n, "b-h1", -1.5, [named(SECOND)])
    send(n, FIRST, lambda t: "c-h1 b-h2")
    send(n, SECOND, lambda t: "c-h1 b-h1")
    for way in "a-h1 b-h1", "b-h1 a-h1", "a-h2 b-h2", "b-h2 a-h2":
        n.background(way, pps=15, hops=3)
    if not CONTROL:
        stop(n, "b-h2")
    got = at_b(n.rows(), "wan")
    assert got["delivered"] > 800
    return got["lost"], f"none was dropped; wan says {got}"


main(body)
