#!/usr/bin/python3 -B
# bug: proofer-3, slow
"""No loss. a sends a group to b and to the hub h, each on its own circuit. The probe at b's end of an idle standby from
h is off. Control: the group is not sent to h."""
from rig.tap_graphs import CONTROL, cluster, graph_of, main, send, table


def shows():
    g = graph_of("a-edge a-green:1 b-green:1 a-red:2 h-red:2 h-blue:3 b-blue:3 b-edge", "b" if CONTROL else "bh", b="h")
    send(g, lambda _: "a-edge a-green b-green b-edge" + ", a-edge a-red h-red" * (not CONTROL))
    send(g, lambda _: "a-edge a-green b-green b-edge", g.host("b"))
    send(g, lambda _: "b-edge b-green a-green a-edge", g.host("a"), source="b")
    return any(row["not_final"] > 5 for row in table(cluster(g, off=["b-blue"], wait=45)).values())


main(shows)
