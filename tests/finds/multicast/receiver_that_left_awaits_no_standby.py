#!/usr/bin/python3 -B
# bug: proofer-4, slow
"""No loss. b's hosts have left a group that c still takes. The probe at b's end of an idle standby is off. Control: b
stays in the group."""
from rig.tap_graphs import CONTROL, cluster, graph_of, main, send, table


def shows():
    g = graph_of("a-edge a-red:1 b-red:1 c-red:1 a-blue:2 b-blue:2 b-edge", "bc")
    if not CONTROL:
        g.hosts_leave(-3, "b")
    send(g, lambda _: "a-edge a-red c-red" + ", a-edge a-red b-red b-edge" * CONTROL)
    send(g, lambda _: "a-edge a-red b-red b-edge", g.host("b"))
    send(g, lambda _: "b-edge b-red a-red a-edge", g.host("a"), source="b")
    return any(row["not_final"] for row in table(cluster(g, off=["b-blue"], wait=45)).values())


main(shows)
