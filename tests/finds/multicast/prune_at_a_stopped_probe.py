#!/usr/bin/python3 -B
# bug: sawyer-12
"""Site b takes one sender of a group by Red and another by Blue, and c takes both by Red. b's probe on Blue is off, and
at 6 s b prunes the second sender there. c's copies of it are lost on b's path by Red, which never took it. --control:
no probe is off. --live: a cluster."""
from rig.group_through_a_hub import (
    ANY,
    CONTROL,
    FIRST,
    SECOND,
    at_b,
    main,
    named,
    network,
    pass_on_to_the_edge,
    pim,
    send,
    stop,
)


def body():
    n = network(edge="b-e1")
    pim(n, "c-h2", -1.5, [ANY])
    pim(n, "b-h2", -1.5, [named(FIRST)])
    pim(n, "b-h1", -1.5, [named(SECOND)])
    pim(n, "b-h1", 5.98, prunes=[named(SECOND)])
    send(n, FIRST, lambda t: "c-h2 b-h2")
    send(n, SECOND, lambda t: "c-h2 b-h1" if t < 6 else "c-h2")
    pass_on_to_the_edge(n)
    for way in "a-h1 b-h1", "b-h1 a-h1", "a-h2 b-h2", "b-h2 a-h2":
        n.background(way, pps=15, hops=3)
    if not CONTROL:
        stop(n, "b-h1")
    got = at_b(n.rows(), "wan")
    assert got["delivered"] > 1000
    return got["lost"], f"none was dropped; wan says {got}"


main(body)
