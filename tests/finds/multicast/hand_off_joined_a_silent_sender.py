#!/usr/bin/python3 -B
# bug: thatcher-21
"""Site b has joined one sender of a group by name on Blue, and a silent one on Red. Site c takes the first by Red, and
its copies are lost on b's path by Red. Unicast takes Blue.
--control: the second sender is not silent. --live: a cluster."""
from rig.group_on_two_circuits import FIRST, SECOND, at_b, named, network, pim, send
from rig.flapping_taps import CONTROL, main


def body():
    n = network()
    pim(n, "b-h1", -1.5, [named(FIRST)])
    pim(n, "b-h2", -1.5, [named(SECOND)])
    pim(n, "c-h2", -1.5, [named(FIRST)])
    send(n, FIRST, lambda t: "b-h1 c-h2")
    if CONTROL:
        send(n, SECOND, lambda t: "b-h2")
    for way in "a-h1 b-h1", "b-h1 a-h1":
        n.background(way, pps=30, hops=3)
    got = at_b(n.rows(), "wan")
    assert got["delivered"] > 900
    return got["lost"], f"none was dropped; wan says {got}"


main(body)
