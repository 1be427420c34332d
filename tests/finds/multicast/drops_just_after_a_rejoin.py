#!/usr/bin/python3 -B
# bug: gleaner-6
"""b takes a group on Red and Blue, prunes Blue at 5 s, and joins it again at 11 s. Blue now drops all. Each drop must
be lost, unknown or among the repeats in Blue's `wan`. --control: Blue works for 2 s first. --cluster uses probes and a
collector."""
import sys

from rig.tap_graphs import CONTROL, S, T0, cluster, graph_of, main, send, table


def shows():
    g = graph_of("a-red a-blue b-red b-blue c-red c-blue", "bc")
    for second, tap, joins in (
        (-1, "b-red", True),
        (-1, "b-blue", True),
        (5, "b-blue", False),
        (10.96, "b-blue", True),
    ):
        g.router_says(second, [tap], "a", joins)
    red = "a-red c-red, a-red b-red"
    taken = send(g, lambda s: red if 5 < s < 11 else f"{red}, a-blue" + " b-blue" * (s < (13 if CONTROL else 11)))
    for back in ("b-red a-red", "b-blue a-blue"):
        send(g, lambda _: back, g.host("a"), source="b")
    rows, dropped = cluster(g) if "--cluster" in sys.argv else g.analyze()[0], taken[f"{red}, a-blue"]
    print("Blue dropped", dropped, "and has loss from", min(r["time"] - T0 // S for r in rows if r["lost"]))
    row = table(rows)["wan", "a-blue"]
    # Only a copy in the join's first second may be another's.
    return row["lost"] + row["unknown"] + row["repeats"] < dropped or row["repeats"] > 30


main(shows)
