#!/usr/bin/python3 -B
# bug: thatcher-14
"""Sites b and c take a group's shared tree by Red, and unicast takes Blue. At 7 s, b moves one sender to its shortest
path, as PIM-SM does: a join by name on Blue, and a prune from the shared tree on Red. What c still gets is lost on b's
path by Red. --control: b had joined each sender by name, and prunes that. --live: a cluster."""
from rig.group_on_two_circuits import ANY, FIRST, SECOND, at_b, named, network, on_the_shared_tree, pim, send
from rig.flapping_taps import CONTROL, main


def body():
    n = network()
    pim(n, "c-h2", -1.5, [ANY])
    pim(n, "b-h2", -1.5, [named(FIRST), named(SECOND)] if CONTROL else [ANY])
    pim(n, "b-h1", 6.98, [named(FIRST)])
    pim(n, "b-h2", 7, *(([named(SECOND)], [named(FIRST)]) if CONTROL else ([ANY], [on_the_shared_tree(FIRST)])))
    send(n, FIRST, lambda t: "c-h2 b-h2" if t < 7 else "c-h2 b-h1")
    send(n, SECOND, lambda t: "c-h2 b-h2")
    for way in "a-h1 b-h1", "b-h1 a-h1":
        n.background(way, pps=30, hops=3)
    got = at_b(n.rows(), "wan")
    assert got["delivered"] > 2000
    return got["lost"], f"none was dropped; wan says {got}"


main(body)
