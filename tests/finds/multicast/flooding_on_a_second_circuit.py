#!/usr/bin/python3 -B
# bug: proofer-9
"""Unicast, no loss. Two circuits of ONE carrier. For 12 s a switch floods a-red1's frames to a-red2's tap too.
Control: no flooding."""
from rig.tap_graphs import CONTROL, graph_of, main, send, table


def shows():
    g = graph_of("a-red1:1 a-red2:2 b-red1:1 b-red2:2")
    send(g, lambda s: "a-red1 b-red1" + ", a-red2" * (10 < s < 22 and not CONTROL), g.host("b"))
    send(g, lambda _: "a-red2 b-red2", g.host("b"))
    for back in ("b-red1 a-red1", "b-red2 a-red2"):
        send(g, lambda _: back, g.host("a"), source="b")
    return any(row["lost"] for row in table(g.analyze()[0]).values())


main(shows)
