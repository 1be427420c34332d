#!/usr/bin/python3 -B
# bug: proofer-8
"""Site a itself drops a group for 12 s, between two healthy taps. The receiver's edge probe has stopped. Control:
it runs."""
from rig.tap_graphs import CONTROL, graph_of, main, send, table
from taps import S, T0


def shows():
    g = graph_of("a-edge a-red b-red b-edge")
    if not CONTROL:
        g.taps["b-edge"].blind = lambda time: time > T0 + 3 * S
    dropped = send(g, lambda s: "a-edge" if 10 < s < 22 else "a-edge a-red b-red b-edge")["a-edge"]
    print("dropped", dropped)
    return table(g.analyze()[0])["egress", "a-edge"]["lost"] < dropped


main(shows)
