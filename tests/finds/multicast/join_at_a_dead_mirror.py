#!/usr/bin/python3 -B
# bug: sawyer-13
"""Site b takes a group by Red, and c takes it by Blue. The mirror of b's probe on Red is dead from before the join.
c's copies are lost on b's path by Blue, though b's edge sees every packet arrive. --control: the mirror works.
--live: a cluster."""
from rig.group_through_a_hub import ANY, CONTROL, FIRST, at_b, main, network, pass_on_to_the_edge, pim, send


def body():
    n = network(edge="b-e1")
    for tap in "b-h2", "c-h1":
        pim(n, tap, -1.5, [ANY])
    send(n, FIRST, lambda t: "b-h2 c-h1")
    pass_on_to_the_edge(n)
    for way in "a-h1 b-h1", "b-h1 a-h1":
        n.background(way, pps=15, hops=3)
    if not CONTROL:
        n.frames["b-h2"] = [one for one in n.frames["b-h2"] if not -2 < one[0] < 19]
    rows = n.rows()
    got = at_b(rows, "wan")
    assert at_b(rows, "end_to_end")["delivered"] > 950
    return got["lost"], f"every packet arrived, and b never took Blue; wan says {got}"


main(body)
