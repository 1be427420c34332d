#!/usr/bin/python3 -B
# bug: assayer-11
"""b takes a group by Red through hub h. The hub stops forwarding it at 5 s, and at 8 s b joins on Blue, which goes
direct, and prunes on Red. No carrier drops anything. --control: b stays on Red. --cluster uses probes and a
collector."""
import sys

from rig.tap_graphs import CONTROL, cluster, graph_of, main, send, table

RED = "a-red h-red1 h-red2 b-red"


def shows():
    g = graph_of("a-red h-red1 h-red2 b-red a-blue b-blue", b="h")
    g.router_says(-1, ["b-red"], "a", True)
    if not CONTROL:
        g.router_says(7.96, ["b-blue"], "a", True)
        g.router_says(8, ["b-red"], "a", False)
    send(g, lambda s: RED if s < 5 else "a-red h-red1" if s < 8 or CONTROL else "a-blue b-blue")
    for back in ("b-red h-red2 h-red1 a-red", "b-blue a-blue"):
        send(g, lambda _: back, g.host("a"), source="b")
    return table(cluster(g) if "--cluster" in sys.argv else g.analyze()[0])["leg", "a-red"]["lost"]


main(shows)
