#!/usr/bin/python3 -B
# bug: proofer-2
"""b moves from Red to Blue with a join and a prune. c stays on Red. Blue then drops 1 in 5. The probe b-blue is still
the release's ($RELEASE_0_7). Control: it is upgraded too."""
import os

from rig.tap_graphs import CONTROL, cluster, graph_of, main, send, table


def shows():
    g = graph_of("a-red a-blue b-red b-blue c-red", "bc")
    g.router_says(-1, ["b-red", "c-red"], "a", joins=True)
    g.router_says(3.98, ["b-blue"], "a", joins=True)
    g.router_says(3.99, ["b-red"], "a", joins=False)
    lossy = "a-red c-red, a-blue"

    def way(s):
        return "a-red c-red, a-red b-red" if s < 4 else lossy + " b-blue" * (s < 12 or g.random.random() > 0.2)

    dropped = send(g, way)[lossy]
    for back in ("b-red a-red", "b-blue a-blue"):
        send(g, lambda _: back, g.host("a"), source="b")
    print("Blue dropped", dropped)
    rows = table(cluster(g, programs={} if CONTROL else {"b-blue": os.environ["RELEASE_0_7"]}))
    return rows["wan", "a-red"]["lost"] or rows["wan", "a-blue"]["lost"] < 0.99 * dropped


main(shows)
