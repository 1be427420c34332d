#!/usr/bin/python3 -B
# bug: proofer-6
"""A group leaves by Blue and always reaches b by Red, where b has joined: the carriers meet. b has a Blue hand-off too.
Then nothing arrives for 12 s. Control: b has no Blue hand-off."""
from rig.tap_graphs import CONTROL, graph_of, main, send, table


def shows():
    g = graph_of("a-red a-blue b-red c-blue" + " b-blue" * (not CONTROL), "bc")
    g.router_says(-1, ["b-red"], "a", True)
    dropped = send(g, lambda s: "a-blue" if 10 < s < 22 else "a-blue c-blue, a-blue b-red")["a-blue"]
    print("dropped", dropped)
    row = table(g.analyze()[0])["wan", "a-blue"]
    return row["lost"] + row["unknown"] < dropped


main(shows)
