#!/usr/bin/python3 -B
# bug: proofer-10
"""b prunes Red and joins Blue, while c stays on Red. Blue then drops all, and b-blue's probe starts only in the outage,
as after a restart. Control: it ran throughout."""
from rig.tap_graphs import CONTROL, graph_of, main, send, table
from taps import S, T0


def shows():
    g = graph_of("a-red a-blue b-red b-blue b-edge c-red", "bc")
    g.router_says(-1, ["b-red"], "a", True)
    g.router_says(1.98, ["b-blue"], "a", True)
    g.router_says(1.99, ["b-red"], "a", False)
    if not CONTROL:
        g.taps["b-blue"].blind = lambda time: time < T0 + 11 * S
    send(
        g,
        lambda s: "a-red c-red, " + ("a-red b-red b-edge" if s < 2 else "a-blue b-blue b-edge" if s < 10 else "a-blue"),
    )
    for back in ("b-edge b-red a-red", "b-edge b-blue a-blue"):
        send(g, lambda _: back, g.host("a"), source="b")
    rows = table([r for r in g.analyze()[0] if r["time"] >= T0 // S + 16])
    return not rows["wan", "a-blue"]["sent"]


main(shows)
