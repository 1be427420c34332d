#!/usr/bin/python3 -B
# bug: proofer-7
"""No loss. b's Red link goes down, so it cannot prune there, and b joins on Blue. Later it prunes on Blue, and so has
left. Control: Red sees a prune too."""
from rig.tap_graphs import CONTROL, graph_of, main, send, table
from taps import S, T0


def shows():
    g = graph_of("a-red a-blue b-red b-blue c-red", "bc")
    g.router_says(-1, ["b-red"], "a", True)
    g.router_says(3.9, ["b-blue"], "a", True)
    if CONTROL:
        g.router_says(3.95, ["b-red"], "a", False)
    g.router_says(12, ["b-blue"], "a", False)
    send(g, lambda s: "a-red c-red" + (", a-red b-red" if s < 4 else ", a-blue b-blue" if s < 12 else ""))
    return any(row["lost"] for row in table([r for r in g.analyze()[0] if r["time"] >= T0 // S + 12]).values())


main(shows)
