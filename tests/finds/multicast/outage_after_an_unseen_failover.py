#!/usr/bin/python3 -B
# bug: proofer-5
"""Every receiver fails over from Red to Blue, which drops all for 12 s. No tap sees a join (static or BGP joins).
Control: Red drops them."""
from rig.tap_graphs import CONTROL, graph_of, main, send, table


def shows():
    g = graph_of("a-edge a-red:1 a-blue:2 b-red:1 b-blue:2 c-red:1 c-blue:2", "bc")
    tap = "a-red" if CONTROL else "a-blue"
    dropped = send(g, lambda s: f"a-edge {tap}" if 10 < s < 22 else "a-edge a-red b-red, a-edge a-red c-red")[
        f"a-edge {tap}"
    ]
    print(tap, "dropped", dropped)
    row = table(g.analyze()[0])["wan", tap]
    return row["lost"] + row["unknown"] < dropped


main(shows)
