#!/usr/bin/python3 -B
# bug: proofer-1
"""Default sampling, 20 Mb/s. b has joined 40 idle groups on each carrier. Blue drops 1 in 5 of a busy group, which b
takes on both carriers, or has moved from Red to Blue. Control: no idle groups."""
from rig.tap_graphs import CONTROL, graph_of, main, send, table
from random_ways import GROUP
import random_ways


def run(moved):
    g = graph_of("a-red a-blue b-red b-blue c-red", "bc", mbps=20)
    for n in range(0 if CONTROL else 40):
        for tap, net in (("b-red", 10), ("b-blue", 20)):
            random_ways.GROUP = f"239.1.{net}.{n}"
            g.router_says(-3 + n / 40, [tap], "a", True)
    random_ways.GROUP = GROUP
    g.router_says(-1, ["b-red"], "a", True)
    g.router_says(3.98 if moved else -1, ["b-blue"], "a", True)
    if moved:
        g.router_says(3.99, ["b-red"], "a", False)
    lossy = "a-red c-red, a-blue" if moved else "a-red b-red, a-blue"
    dropped = send(
        g,
        lambda s: "a-red c-red, a-red b-red"
        if moved and s < 4
        else lossy + " b-blue" * (s < (12 if moved else 5) or g.random.random() > 0.2),
    )[lossy]
    for back in ("b-red a-red", "b-blue a-blue"):
        send(g, lambda _: back, g.host("a"), source="b")
    print("Red dropped 0, Blue", dropped)
    rows = table(g.analyze()[0])
    return (
        bool(rows["wan", "a-red"]["lost"]) or rows["wan", "a-blue"]["lost"] + rows["wan", "a-blue"]["unknown"] < dropped
    )


main(lambda: run(False) | run(True))
