#!/usr/bin/python3 -B
# bug: gleaner-5
"""b moves a group from Red to Blue at 5 s, with a join and a prune. Blue delivers nothing, and b prunes there at 11 s.
Red drops nothing, and goes on serving c. --control: Blue works. --cluster uses probes and a collector."""
import sys

from rig.tap_graphs import CONTROL, S, T0, cluster, graph_of, main, send, table


def shows():
    g = graph_of("a-red a-blue b-red b-blue c-red c-blue", "bc")
    for second, tap, joins in ((-1, "b-red", True), (4.96, "b-blue", True), (5, "b-red", False), (11, "b-blue", False)):
        g.router_says(second, [tap], "a", joins)
    blue = ", a-blue" + " b-blue" * CONTROL
    send(g, lambda s: "a-red c-red" + (", a-red b-red" if s < 5 else blue if s < 11 else ""))
    for back in ("b-red a-red", "b-blue a-blue"):
        send(g, lambda _: back, g.host("a"), source="b")
    rows = cluster(g) if "--cluster" in sys.argv else g.analyze()[0]
    print("Red has loss in seconds", sorted({r["time"] - T0 // S for r in rows if r["lost"] and r["from"] == "a-red"}))
    return table(rows)["wan", "a-red"]["lost"]


main(shows)
